# A late edit is forbidden, if it links two records that reached one space by different ways

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** A site moved straight to another crew's space, and a job got there by way of a third. Ana, offline, gave the site's reading to that job. Her edit is rejected as `forbidden`, and kept, although both records were in her space and are together again. Nine of 438 edits met such a refusal, in random histories with many moves.

**Cause.** Ana has no right to the new space, so her edit may reach only what came from the space that forwards it. The new space knows the job only as having come from the third.

**Fix.** None yet. We let an edit name any parent that had moved in from anywhere. That applied this edit, but also let her attach a reading to a job that had never been in her space, which is worse. Her own space would have to follow each parent that an edit names, and vouch for it in the delivery. [A parent that the edit only repeats](late-save-repeats-a-parent.md) is now allowed.

**Test.** `TestALateEditMayLinkTwoRecordsThatMovedByDifferentWays` in `internal/shard/space/known_test.go`, which is expected to fail.

**Cost.** None yet.
