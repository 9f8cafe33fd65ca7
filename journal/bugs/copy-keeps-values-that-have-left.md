# A slow copy or backup kept values that had left its node, and were then erased elsewhere

**How it showed.** By reading, and then in a test. A node sends one shard for hours. Meanwhile another of its replicas moves away or is replaced, or spaces leave in a split. A record that was in those is then erased. The sender kept the old tables until it had finished (P18).

**Cause.** A [copy](copy-keeps-erased-values.md) or a [backup](backup-keeps-erased-values.md) let go of its tables only after an erasure that its own node had carried out.

**Fix.** It does so too whenever the node deletes a replica, replaces one, or compacts away spaces that it has handed over.

**Test.** `TestACopyGoesOnFromALaterMomentOnceValuesHaveLeftItsNode` in `internal/shard/space/transfer_test.go`.

**Cost.** A copy of over 15 minutes goes on from a later state more often. A backup that spends 45 minutes on one group fails after such an event, although nothing may have been erased.

**Review.** A second reader took out the notice at a deletion, and then that at a replacement, and its test failed each time. They looked by reading for another way in which values leave a node, and found none. They ran nothing else.
