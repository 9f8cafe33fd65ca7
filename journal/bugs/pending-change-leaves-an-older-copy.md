# A pending change to a new child stops showing while its parent moves to and fro

**How it showed.** In the promise check's main run, with seed 8634 on five nodes, a device showed a photo that it had deleted. It had added and deleted the photo in a space that the job had left, and both edits were applied in the new space.
The job then came back and left again. The first space's feed told of that while the other lagged. The test shows the same with a change that is still pending, and that they have one cause is inferred. Nothing stored is wrong.

**Cause.** An op on a record that has left its space is shown only on a record whose `origin` is among the edit's identities. A record has no `origin` in the space where it was created.

**Fix.** Both clients compare the record's identity, which they work out if it has no `origin`. The fault came with [the identities](pending-edit-shows-on-a-namesake-that-moved-in.md).

**Test.** "a pending change stays on a photo in the space where that was created" in `js/client/test/moves.test.ts`, which replaces the expected failure. In Go, `TestAPendingChangeShowsOnItsRecordInTheSpaceWhereThatWasCreated` in `client/restore_test.go`, which sets up the queue directly.

**Cost.** None.

**Review.** The test of each client fails if the comparison uses `origin` again, and the case that first showed it no longer does. In [the random tours](pending-edit-shows-on-a-namesake-that-moved-in.md), a job that came back to the space where it was created kept its pending changes.
