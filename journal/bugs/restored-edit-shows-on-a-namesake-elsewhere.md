# After a restore, a device shows a pending edit on a namesake in another space

**How it showed.** In the promise check's runs of restores, with seeds 8806, 8807, 9006 and 9007, on the SDK and the Go client alike. Two jobs had one id, and each had moved into the space that held it. Devices showed their pending edits to one on the other.
The server gave each edit to the right job. The restore need not have lost anything.
In a few reads the edit was no longer pending, since an edit that is shown in another space stays there from its verdict until the next barrier.

**Cause.** A restore sets each pending edit's `seen` to 0. `editsTo` in `arrivals.ts` and `arrivals.go` takes the record in the edit's own space for a namesake of an arrival only if it had come there by `seen`.
No record that has moved in passes that test, so the edit is taken to be for the arrival in the other space. The edit names its record's identity, but only `noteNamesakes` reads that, and only for the edit's own space.

**Fix.** In both clients, an op is for an arrival if that is [the record that it names](positions-cannot-tell-namesakes-apart.md), and not if it is another. Only an op that names none, or a pending create, still goes by positions.

**Test.** "after a restore, a pending edit stays off a namesake in another space" in `js/client/test/moves.test.ts`, and `TestAfterARestoreAPendingEditStaysOffANamesakeInAnotherSpace` in `client/namesake_test.go`.

**Cost.** None.

**Review.** Its tests fail with the fix undone. The removed test with a real restore was run again, and does not show the bug. An edit to a lost record [stays off one that takes its edits and has moved](pending-edit-is-hidden-where-a-device-cannot-tell.md).
