# A pending child shows without its parent, if that has moved away and been erased

**How it showed.** In the promise check's main run, with seeds 9038, 9039 and 9040. In the first, two devices each had a pending photo of a job that was then changed, moved away and erased. As they caught up, each showed the photo without a job for half a second.

**Cause.** The erasure has emptied the job's update, so the device puts a [tombstone](erased-record-leaves-children-on-show.md) in its place, which lacks the job's identity. The departure comes next.
Since [ops name their records](positions-cannot-tell-namesakes-apart.md), `editsTo` takes that tombstone for a namesake, and does not note that the photo's parent has left. The departure then removes the tombstone, which was all that hid the photo.
The erasure hides it again when the feed gets that far. The Go client did the same.

**Fix.** In both clients a tombstone now matches any name, since it has no identity.

**Test.** "shows no pending child of a record that was changed, and then moved away" in `js/client/test/erasure.test.ts`, and `TestNoPendingChildShowsOfARecordThatWasChangedAndThenMovedAway` in `client/purge_test.go`.

**Cost.** The guard on the size of the SDK's core is raised to 135,000 bytes.

**Review.** In the SDK, we looked for edits that a tombstone now matches wrongly. A pending change and photo stayed on show on a namesake in another space when the tombstone left.
Those to the erased job did not show on the next job with its id, and new ones did. We found nothing.
