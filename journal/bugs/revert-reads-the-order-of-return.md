# After a restore, a revert left a job deleted and reported success

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** A faulty delete returned before the undelete that had preceded it. The revert made no edit, and listed nothing. Two increments that returned in the other order made it fail needlessly.

**Cause.** Deletes were replayed in the order of the log, from their cells, and an op that has given way has none. Reverts also had their own order of turns, which compared devices' clocks.

**Fix.** Deletes and undeletes are replayed in turn, as they were written. Reverts use the resolver's order. A field that has only increments is replayed in any order.

**Tests.** `TestADeleteThatHasReturnedBeforeAnEarlierUndeleteIsReverted` and `TestAnIncrementThatHasReturnedOutOfTurnIsReverted` in `internal/ops/revert`.

**Cost.** None.
