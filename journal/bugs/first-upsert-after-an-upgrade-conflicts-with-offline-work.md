# The first upsert after an upgrade conflicts needlessly with offline work

**Who found it.** An independent test of the fixes to imports, by a model. It is new since release 0.4.

**How it showed.** Release 0.4 imported a cell that equalled its default. After the upgrade the same file was imported again. A technician's offline change and her offline delete each opened a conflict. Nothing was lost.

**The cause.** Release 0.4 left no trace of such a cell, and `pinUnsaid` in `internal/ops/importer/said.go` now makes a real write of it.

**The fix.** While a base has a cell of an earlier release, a row's cell that equals an unsaid default counts as unchanged, so it needs no trace. An unchanged row now sends nothing. A changed one may replace the last of those cells, so it says such a cell, which is no write.
To say it in every row would have logged an edit for each record of an unchanged file.

**The test** is `TestTheFirstUpsertAfterAnUpgradeConflictsWithNoOfflineWork` in `internal/ops/cli`.

**The cost.** Such a cell still follows its default. If an amendment changes that, a row that has never said the cell writes it then, and one that has said it leaves the new default.
