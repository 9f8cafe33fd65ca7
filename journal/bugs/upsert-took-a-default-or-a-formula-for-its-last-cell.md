# An upsert took a default, a formula's value or a lens's for its last cell

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** Four stories. A new cell that equalled the default was never written. An empty cell overwrote a technician's value once the default had changed. An unchanged cell did so once the input of its formula had changed. And a file that had caught up with a converted sum later put it back.

**Cause.** The base was a document, which shows something for fields that no row has filled. A cell that needed no write left no trace in it.

**Fix.** The answer names the fields that no row has said, and an op that changes nothing carries a cell into the ledger. See [what a row said](../what-a-row-said.md).

**Test.** `TestACellThatEqualsTheDefaultIsAChangeOnlyIfItIsNew`, `TestAnEmptyCellIsUnchangedWhenItsDefaultChanges`, `TestACellThatAFormulaGaveStaysUnchangedWhenItsInputChanges`, `TestAFileCatchesUpWithASumThatALensHasMade`, `TestAnEmptyCellCatchesUpWithASumThatALensHasEmptied` and `TestTheFirstUpsertAfterAnUpgradeOverwritesNoWork` in internal/ops/cli.

**Cost.** One edit for each record, once, when a file gains a column whose cells equal their defaults. In a base that still has a cell of release 0.4, such a cell counts as unchanged, as it did then.
