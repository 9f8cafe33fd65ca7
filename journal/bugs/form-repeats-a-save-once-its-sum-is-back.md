# A form repeats its change if another screen has brought its sum back to the figure that it showed

**Who found it.** An independent test of the fixes to the clients, by a model.

**How it showed.** It was found by reading, and has not been played. A form saves a change to a sum. Another screen of the same device brings the sum back to the figure that the form first showed. The form's next save from its first `shown` repeats its change. Release 0.4 did not do this.

A related case was seen in Go. A restored copy of a form whose save had brought a sum back to its shown figure was taken for a fresh form, and repeated the save.

**The cause** was read in the code. It is the price of hearing of an undo, which [the memory of saves](../one-memory-of-saves.md) now does so that a save after an undo is not dropped. The other screen's write looks like one.

**Fix.** A sum does not count as put back if the device's last write to it was an increment, which is a change of its own. Go looks that edit up. The SDK notes its launch's increments, which suffices, since only an open form knows its own saves.

**What is left.** If the other screen types the old figure, its calls are exactly those of an undo, after which [a save must be made again](../one-memory-of-saves.md). No rule can serve both, and the guide has apps add to a sum with `increment`. An increment in another tab is not heard of either.

**Test.** `TestAnIncrementThatBringsASumBackUndoesNoSave` in [resaves_test.go](../../client/resaves_test.go), and "an increment that brings a sum back undoes no save" in [saves-that-did-not-stand.test.js](../../lab/bugs/saves-that-did-not-stand.test.js).

**Cost.** The SDK keeps a short text in memory for each sum that it has incremented.

**Review.** A model saw the SDK's test fail without the fix. The law of saves held for 300 new seeds in each client.

[A script](../../lab/open/native/form-repeats-its-change-once-a-sum-is-typed-back.mjs) shows what is left, with the SDK on a real node.
