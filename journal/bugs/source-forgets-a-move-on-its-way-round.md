# A restore lost a move that was on its way round, and the source never made it again

**Found by** the law of the source at rest, in story 1172. Release 0.4 has the same code. The cause was read from that story, and the test sets up the state that it implies.

**How it showed.** A job's record stayed in its old space. When its row was deleted, the delete went to the new space, which had no such record, and that passed for success.

**The cause.** A move that is written back enters the journal when the stream brings it, marked as made already. If the restore came between the write and that, nothing made it again.

**The fix.** The shadow notes the epoch in which the record arrived. In another, the move is the row's own.

**The test** is `TestAMoveThatIsLostOnItsWayRoundIsMadeAgain`.

**The cost.** Nothing.
