# A pending child shows below another record that has taken its parent's id

**How it showed.** In the promise check's run of restores, with seeds 8623 to 8625, in the SDK and the Go client. It needs no restore. An edit gives a job a child, the job moves away, and a second takes its id.
Until the log brings the edit, the device shows the child as the second job's. The server gives it to the first.

**Cause.** [The fix for a pending edit to the record itself](pending-edit-shows-on-a-namesake.md) does not cover a create of a child, which is hidden only while no record has its parent's id.

**Fix.** An edit also notes the departure and [the identity](pending-edit-shows-on-a-namesake-that-moved-in.md) of the parent of a record that it creates. The create then shows only where that parent is.

**Test.** "a pending edit and its new photo show on the job that has left, and not on its namesake" in `js/client/test/moves.test.ts`, and `TestAPendingEditAndItsNewChildShowOnTheRecordThatHasLeftAndNotOnItsNamesake` in `client/namesake_test.go`.

**Cost.** A queued edit may name more records that have gone.

**Review.** The case that first showed it no longer does. In [the random tours](pending-edit-shows-on-a-namesake-that-moved-in.md), each pending photo showed with its job and not with the namesake, in either client. We tried no grandchildren.
