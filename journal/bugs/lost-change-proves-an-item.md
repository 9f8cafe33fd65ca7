# A retry leaves out its item on the word of a change that a restore has lost

**How it showed.** In a review of [the fix for a second restore](resent-addition-rests-on-a-lost-change.md). Ana's change has brought her saw along, so her retry leaves it out. A restore loses the change, and Bo adds an equal saw.
Her retry is worked out again, and still adds nothing. There is one saw where there should be two, and nobody is told.

**Cause.** The proof that her change met no saw is its conflict, and the device keeps that through a restore.

**Fix.** When the device finds that a restore has lost one of its edits, the conflicts which that edit had won in arrays no longer count as proof. The app still sees them.

**Test.** "a retry adds its item beside a colleague's equal one, if a restore loses the change" in `js/client/test/restores.test.ts`.

**Cost.** A device can find such a loss only for [the edits that it has kept](../../docs/sdk.md#a-full-or-damaged-storage), and a full one gives those up.
