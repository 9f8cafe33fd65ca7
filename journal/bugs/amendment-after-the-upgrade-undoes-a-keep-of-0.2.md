# An amendment undid a side that was kept in release 0.2

**Found by** an independent test of upgrades.

**How it showed.** In 0.2 Bo kept his side of a map. After the upgrade, a lens that had no part in those writes was amended. His choice was undone, and the conflict opened again.

**Cause.** By reading, the repair decided the old ops by the new rules for maps. The lost side then had another digest, so its settlement was dropped.

**Fix.** [A repair leaves alone a field to which the amendment makes no difference](amendment-after-the-upgrade-changes-a-sum-of-0.2.md).

**Test.** `TestARepairKeepsWhatOtherRulesDecidedWithoutTheLens` in `model/resolve/repair_test.go`.
