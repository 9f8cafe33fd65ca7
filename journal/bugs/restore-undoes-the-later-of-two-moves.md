# After a restore, the earlier of two queued moves could undo the later

**Who found it.** Three independent tests by models: of the SDK, of the operator's tools, and of a day's work beside PostgreSQL.

**How it showed.** One device gave a job away, and another gave it back. After a restore they returned in the other order. The job ended with the wrong crew, and nobody was told. The same happened when the PostgreSQL source had repeated both moves before the device returned.

**Cause.** A returning move asked only where its record was now. It had no rank.

**Fix.** See [the design](../order-of-return-for-moves.md). A returning move gives way to a later queued move in its record's history. If others have made the same move since the restore and undone it, the server cannot tell which came first, so it rejects the edit and says why.

**Tests.** `TestAJobEndsWhereItsLastQueuedMovePutIt`, `TestAMoveThatOthersHaveRepeatedAndUndoneIsNotMadeAgain` and `TestARestoreChangesNoHistoryOfMovesAndHandovers` in `internal/ops/backup`.

**Cost.** A returning move reads its record's history. In the second case the device lists an edit that it need only dismiss.
