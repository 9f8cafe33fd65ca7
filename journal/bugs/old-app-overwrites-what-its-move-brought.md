# An old app overwrites, with no conflict, a change that its device's move has brought along

**How it showed.** `make promises-clashes-3 SEED=10003` failed P12 in episode 226, which also fails on one node with no faults. Offline, Ana gives a saw from job b to job a. She then opens an older app, in which the tools are an array, and changes the saw's state.
Bo has changed that state in job b, and syncs first. Her value replaces his, no conflict is listed, and neither device is told. If she makes her change in the newer app, it is a conflict.

**Cause.** The server rewrites her move, so that the saw arrives in job a with Bo's state. That cell is her own, so her next write has no unseen rival, and is rebased on it (section 8.9 of `spec/lenses.md`). A rebased write that only clashes is no conflict, since the other side is taken to be its author's.
For a write of the newer app, the server first replays the change in the old record, where it meets Bo's. It does not do so for a write of the array.

**Fix.** None yet.

**Test.** The first test in `lab/bugs/change-after-a-move-overwrites.test.js` is expected to fail.

**Cost.** None.
