# A held edit undid part of what its own device had written since

**How it showed.** A tablet changed an address, and the edit was held. Its app was upgraded, and it then set the city to York. When the rule was mended, the held address put the city back to Hull, as a conflict.

**Cause.** A held edit left out a write only if its device had since replaced the same field, and not a part that a lens had made of it.

**Fix.** The held write's change to such a part is taken out before it is applied. The rest merges as usual.

**Test.** `TestAHeldWriteToAWholeFieldLeavesThePartThatItsDeviceHasWrittenSince` in `internal/shard/space/again_test.go`.

**Cost.** None.

**Review.** With no part taken out, the test fails. Nothing else was run against it.
