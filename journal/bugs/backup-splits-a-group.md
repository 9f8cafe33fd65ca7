# A slow backup could take the spaces of one group from different moments

**How it showed.** By reading, and then in a test. The guide says that each group is copied at one moment. Once a backup [could go on from a later moment](backup-keeps-erased-values.md), it might hold a later edit to one of a group's spaces and lack an earlier edit to another.

**Cause.** It went on after any space.

**Fix.** It goes on only where a group ends.

**Test.** `TestASlowBackupTakesAllTheSpacesOfAGroupFromOneMoment` in `internal/shard/space/transfer_test.go`.

**Cost.** While erasures go on, the link must carry a whole group in half an hour, where one space was enough. Otherwise the backup fails and says why.

**Review.** Its test fails without the fix. A second reader made a new space in a group that had just been sent, and the backup [took that from a later moment](backup-takes-a-later-space.md).
