# An amendment changed values that release 0.2 had decided, although its lens had no part in them

**Found by** an independent test of upgrades, just after the rules for sums and maps had changed.

**How it showed.** In 0.2 an increment had raced with a clearing, and its author had kept the 502 that came of it. After the upgrade, an amendment made it 2. A kept side of a map was undone in the same way. And a sum that somebody had corrected to 135 by hand, after a wrong formula, became 244 at the next increment.

**Cause.** A repair decides the whole history again by the present rules. It also started an increment again from the amended formula, and then added the later correction as a difference.

**Fix.** If a repair would change a value, it replays the history a second time with the former lenses. A field that comes out alike both times keeps its logged cells and conflicts (`model/resolve/replay.go`). An increment starts again only if this release decided it and nobody has typed a figure since. Otherwise `migrate amend` lists the record. A field to which the amendment does make a difference is still decided by the present rules.

**Test.** `TestARepairKeepsWhatOtherRulesDecidedWithoutTheLens` in `model/resolve/repair_test.go`, and "but it leaves a figure that somebody has typed since" in `spec/vectors/lenses/sums.yaml`.

**Cost.** A repair that changes a value replays its record twice, or three times if it spares a field. The leader keeps a compiled catalog for each revision that it has needed. We did not measure either.
