# A create of an item whose parent has come back is a conflict with its author's own earlier write

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** As P12 in `fleet faults --moves --nodes 3 --faults 33 --rate 600`, once each with seeds 11920 and 11921. A device wrote an item of a job, saw the job move away, and then created that item again in that job. The job came back before the create arrived, and the create was reported as a conflict with the device's own write. Nothing was lost.

**Cause.** [The fix for a create that overwrites a returned record](create-overwrites-a-returned-record.md) took each such create to mean another record. This device had made no other job, so it could only have meant the first job's item.

**Fix.** None yet. One was built (`fd2a4420`): a create was not disputed if it gave only the id of a parent that had also left and come back. Both seeds passed with it.
But a reviewer found that [it made three rightful conflicts silent](create-below-another-parent-overwrites-a-returned-record.md), since no client sends a parent's identity with a `seen`. That is worse, so it was undone.
The fix that caused this bug stays, since it ended a silent overwrite. A sound fix needs both clients to send that identity. Until then, a long fault run with moves is likely to fail P12.

**Test.** `TestACreateBelowAParentThatHadLeftIsNoConflictWithItsAuthor` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** None.
