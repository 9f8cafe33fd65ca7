# A create that is sent again takes the edits to a later record with its id

**How it showed.** In the review of [identities](positions-cannot-tell-namesakes-apart.md). Bo creates a pump, which moves away. Cy creates a valve with its id, and Ana edits that. A restore loses all of this, and Bo sends his create again.
With real devices, the pump had Ana's edit, and nobody was told. When Cy sent her create again too, the pump became a valve.

**Cause.** The edits to a lost record go to one that would have merged with it. That allowed for a create whose author had seen the lost record leave, but not for one whose own record had left before the lost one came.

**Fix.** When the SDK keeps an applied create, it notes in which epoch the create had made its record, unless it may have been an alias. That record takes no edit to another that was read in the same epoch. Of two such creates, the second is rejected as `id_taken`. Both edits are kept.
The create also says by which position it was applied, so that it is told from a pending create whose author had read further and seen no record. If it has made its record in several epochs, it counts as made in each.
A first attempt noted no epoch. The promise check's run of restores then had edits rejected for ever, with seed 9744, where two creates of one natural key seemed each to have been applied in a history of its own.
If the first device [never heard that its create was applied](unacknowledged-create-takes-a-namesakes-edits.md), it cannot say so, and the second record says that it is a successor.

**Test.** `TestTwoLostRecordsWithOneIDDoNotBecomeOne`, `TestAPendingCreateIsOfAnotherRecordThanOneThatItsAuthorSawLeave`, `TestARecordThatHasBeenMadeInTwoHistoriesTakesNoOthersEdit` and `TestRecordsWithOneIDFromTwoLostHistoriesAreOne` in `internal/shard/space/identity_test.go`, and "a create that is sent again says if it had made its record" in `js/client/test/restores.test.ts`. The story with real devices passes too.

**Cost.** An op's `meant` has three more keys, which add about 4 bytes each after a restore, and the row of a remade record four more numbers. The SDK reads the record of each create that it keeps. If that record had left by then, a create that had merged is taken for one that had not, and may be rejected after a restore.

**Review.** The two creates were sent in both orders, with a move of the remade record between them. If the later record was remade first and had moved, [the earlier create overwrote it](lost-create-follows-a-later-namesake.md), which is fixed.
Four stories with real devices that had been expected failures were run again, and none showed its bug.
