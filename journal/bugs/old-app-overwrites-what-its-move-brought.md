# An old app overwrites, with no conflict, a change that its device's move has brought along

**How it showed.** `make promises-clashes-3 SEED=10003` failed P12 in episode 226, which also fails on one node with no faults. Offline, Ana gives a saw from job b to job a. She then opens an older app, in which the tools are an array, and changes the saw's state.
Bo has changed that state in job b, and syncs first. Her value replaces his, no conflict is listed, and neither device is told. If she makes her change in the newer app, it is a conflict.

**Cause.** The server rewrites her move, so that the saw arrives in job a with Bo's state. That cell is her own, so her next write has no unseen rival, and is rebased on it (section 8.9 of `spec/lenses.md`). A rebased write that only clashes is no conflict, since the other side is taken to be its author's.
For a write of the newer app, the server first replays the change in the old record, where it meets Bo's. It did not do so for a write of the array.

**Fix.** The server replays the change in the old record for a write of any version. If nobody else has written the new array since the move, it then makes the change there on top of what the move brought.
So a bystander who had changed that array earlier gets [no needless conflict](keep-removes-an-item-that-a-move-brought.md). One who writes it between the mover's two edits still does, since the server cannot tell that from a write to the item itself.
If the old record's cell has been replaced by a third writer's, and the items have no key or a twin has taken that key, the conflict [names that writer](loser-of-an-item-is-forgotten.md).
At first Bo was told twice, since the item that the replay puts back was taken for a twin of his, which the replay then removed. An addition is now no twin of an item that its author has removed since. Go, TypeScript and the reference agree.

**Test.** `TestAChangeToWhatAMoveHasBroughtIsAConflictAndTouchesNothingElse` in `model/lens/brought_test.go`, and "an old app's change to what its device's move has brought is a conflict" in `js/client/test/items.test.ts`. The vector "it is no twin of that" shows the rule for twins. Episode 226 passes.
In 21,000 random histories in which devices change their version between edits, no clash is now silent. About one in 300 had been.

**Cost.** Such an edit has three more ops in the log. Nodes and devices must upgrade together.

**Review.** Its test fails without the fix. We played 75,000 random histories of moves, changes, removals, rejections and changes of version, with the fix and without it. No value differed, 208 silent clashes are now told, and none that had been told is silent.
In 12,000 histories of twins, no value differed either. An item that is removed and added again as it was is now no conflict with a colleague's removal, as it already was none if nobody else had written.
One story lost a conflict that it needed, through [an older bug](rejected-twin-is-taken-back.md). The first histories also showed [older bugs with items that have no key](keyless-item-is-missed-or-mistaken.md), and two needless conflicts for an item that is moved away and back.
