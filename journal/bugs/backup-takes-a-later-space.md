# A slow backup took a new space from a later moment than the rest of its group

**How it showed.** By reading, and then in a test. A backup has sent a group, and goes on from a later moment. Meanwhile somebody has edited one of that group's spaces, and then made a new space in it whose name comes later.
The backup had the new space and lacked the earlier edit, although the guide says that each group is copied at one moment.

**Cause.** It [stopped only where a group ended](backup-splits-a-group.md), but went on from the last space that it had sent.

**Fix.** It goes on from the next group.

**Test.** `TestASlowBackupTakesNoLaterSpaceOfAGroupThatItHasSent` in `internal/shard/space/transfer_test.go`.

**Cost.** None.

**Review.** A second reader saw its test fail without the fix, and otherwise only read it.
