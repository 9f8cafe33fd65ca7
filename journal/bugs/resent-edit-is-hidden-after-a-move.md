# An edit that is made again is hidden, if its record has moved

**How it showed.** In `make promises-restores-5 SEED=10919`, as D43 in one read. A device sent its lost edits again. It showed a change to an item, which it had made in the job's present space, but not the item's addition, which it had made in an earlier one. Nothing stored was wrong.
With a real node, an offline device hid such an edit after `resend`, and after `retry` too.

**Cause.** A device shows a pending edit in another space when the record arrives there. An edit that is made again joins the queue after that.

**Fix.** When the SDK queues such an edit, it shows it in each space that has a record which the edit names, unless its own space has that too. The edit has a new number, so no copy can hold it already. The Go client makes no edit again.

**Test.** "a retry shows on its job in another space until it has been applied" in `js/client/test/moves.test.ts`. The story with a restore passed with a real node.

**Cost.** For each op that is made again, the SDK looks up its record and its parents in every space that it has.

**Review.** With a real node we retried an edit that adds to a sum and creates a child, in 14 stories. The job moved on or came back, or a namesake took its id in either space, before the retry or while it was pending. Thirteen held. In the other, [the edit was hidden for a moment](retry-is-hidden-after-a-round-trip.md).
A run of restores then showed that it also [shows a retry which cannot reach its record](doomed-retry-hides-a-colleagues-value.md).
