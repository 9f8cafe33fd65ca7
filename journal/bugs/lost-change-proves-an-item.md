# A retry leaves out its item on the word of a change that a restore has lost

**How it showed.** In a review of [the fix for a second restore](resent-addition-rests-on-a-lost-change.md). Ana's change has brought her saw along, so her retry leaves it out. A restore loses the change, and Bo adds an equal saw.
Her retry is worked out again, and still adds nothing. There is one saw where there should be two, and nobody is told.

**Cause.** The proof that her change met no saw is its conflict, and the device keeps that through a restore.

**Fix.** When the device finds that a restore has lost one of its edits, the conflicts which that edit had won in arrays no longer count as proof. The app still sees them.

**Test.** "a retry adds its item beside a colleague's equal one, if a restore loses the change" in `js/client/test/restores.test.ts`.

**Cost.** A device can find such a loss only for [the edits that it has kept](../../docs/reference/sdk.md#a-full-or-damaged-storage), and a full one gives those up. It then [doubts the conflict at any restore](unkept-change-proves-an-item.md).

**Review.** We broke it in two ways, and both are fixed. A device that had given up its kept edits [still left the item out](unkept-change-proves-an-item.md). And a chained conflict that came again after the restore [was stored as its own predecessor](undone-conflict-follows-itself.md).
