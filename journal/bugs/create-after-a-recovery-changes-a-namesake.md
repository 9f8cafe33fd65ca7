# After an unsafe recovery, a create changes an earlier record with its id

**How it showed.** While [records were given identities](positions-cannot-tell-namesakes-apart.md). A job leaves, and a device that has seen that creates a second under its id. An unsafe recovery loses the move, and the create is sent again.
It changes the first job, and so do the edits that name the second.

**Cause.** To create a live id is to update it, so that two devices may create one record. The space tells the two cases apart by whether the record was there before the histories parted, and only a restore from a backup notes where that was.
By reading, the same missing point lets an edit to a lost record go to an earlier one that had itself been made again, after a restore before the recovery. And an HTTP write whose cursor has no time, such as a bare position or that of a move, goes by its id after any restore.

**Fix.** None yet. The check was built on restore points, and closes this after a restore from a backup. Without a point, it could only compare the record's position with how far the author had read.
Positions are given out again, so that would also reject the second of two creates of one record that are both sent again, which is an ordinary edit. The next step is for a shard to note a restore point in each space when the epoch changes. A start on an old disk changes no epoch.

**Test.** `TestACreateThatIsSentAfterAnUnsafeRecoveryChangesNoEarlierRecordWithItsID` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** None.
