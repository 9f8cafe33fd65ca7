# A held edit was released onto another space's record of the same id

**Who found it.** `TestEachOpCountsOnceOnTheRecordThatItsAuthorMeant`, in one of 48 runs. An independent test of the fix to [a child of a job that had moved twice](child-of-a-job-that-moved-twice-is-stranded.md), by a model, made it repeat. Release 0.4 does not have it.

**How it showed.** A device updated a note that had been raised in another space, and that a restore had lost. That space held the edit. A namesake moved in, and the edit was applied to that.

**Cause.** A kept edit's addresses are relative to the space that keeps it, so the note's home had become empty. The leader took that for a home that the author could not know, and supplied the namesake's. The guard for restores went by the op's cursor, which was of another space.

**Fix.** No home is supplied to a kept edit, which has had its turn. An op's own record gets one only if the op has no cursor, since a device that had a copy knew its home. An op with no cursor that comes again is judged by the epoch in which it was first applied, or else by the cluster's first.

**Test.** `TestAHomeThatWasSaidIsNeverReplaced` in [unsaid_homes_test.go](../../internal/shard/routing/unsaid_homes_test.go).

**Cost.** An admin cannot apply an edit that a node of 0.4 had rejected for want of a home. Its device can retry it, unless the record came to the space after a restore.

**Review.** A model that had not written this read it with the gate and the guard for expiry, ran their tests, and found nothing wrong. It played none of them on real nodes.
