# A space that is being split gets no restore point at an unsafe recovery

**How it showed.** By reading [the fix for unsafe recoveries](create-after-a-recovery-changes-a-namesake.md), and then in a test. The recovery comes while a space is frozen for a split. A create whose author had seen a job leave then changes that job, which the recovery has brought back.

**Cause.** The old shard passed over its frozen spaces, and the new one did not have them yet. Each takes note of a recovery only once.

**Fix.** The old shard notes the point in frozen spaces too, so any later copy has it. A shard that hears of the recovery while it is being filled notes the points when that ends. To get both does no harm, since the log does not grow in between.
If the epoch changes between the freezing and the start of the fill, the split is tried again.

**Test.** `TestASpaceThatIsBeingSplitGetsARestorePoint` in `internal/shard/space/identity_test.go`. The change of epoch before the fill has no test.

**Cost.** A shard's row about its import has one more flag.

**Review.** Ten more orders of the fill and of each shard's notice of the recovery were played, with repeated fills, a repeated notice, crashes of both shards, and a notice to only one of them. The create was refused in each, and was applied when neither shard had the notice.
These drive the shards directly, so the change of epoch before the fill is still untested.
