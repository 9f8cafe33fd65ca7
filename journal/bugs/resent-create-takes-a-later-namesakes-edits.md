# A create that is sent again takes the edits to a later record with its id

**How it showed.** In the review of [identities](positions-cannot-tell-namesakes-apart.md). Bo creates a pump, which moves away. Cy creates a valve with its id, and Ana edits that. A restore loses all of this, and Bo sends his create again.
With real devices, the pump had Ana's edit, and nobody was told. When Cy sent her create again too, the pump became a valve.

**Cause.** The edits to a lost record go to one that would have merged with it. That allowed for a create whose author had seen the lost record leave, but not for one whose own record had left before the lost one came.

**Fix.** When the SDK keeps an applied create, it notes that the create had made its record, unless it may have been an alias. Such a record was not the lost one, so it takes none of its edits. Of two such creates, the second is rejected as `id_taken`. Both edits are kept.
If the first device [never heard that its create was applied](unacknowledged-create-takes-a-namesakes-edits.md), it cannot say so.

**Test.** `TestTwoLostRecordsWithOneIDDoNotBecomeOne` in `internal/shard/space/identity_test.go`, and "a create that is sent again says if it had made its record" in `js/client/test/restores.test.ts`. The story with real devices passes too.

**Cost.** An op's `meant` has one more key, and the row of a remade record one more byte. The SDK reads the record of each create that it keeps. If that record had left by then, a create that had merged is taken for one that had not, and may be rejected after a restore.
