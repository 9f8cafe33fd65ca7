# A form repeats its change if another screen has brought its sum back to the figure that it showed

**Who found it.** An independent test of the fixes to the clients, by a model.

**How it showed.** It was found by reading, and has not been played. A form saves a change to a sum. Another screen of the same device brings the sum back to the figure that the form first showed. The form's next save from its first `shown` repeats its change. Release 0.4 did not do this.

A related case was seen in Go. A restored copy of a form whose save had brought a sum back to its shown figure was taken for a fresh form, and repeated the save.

**The cause** was read in the code. It is the price of hearing of an undo, which [the memory of saves](../one-memory-of-saves.md) now does so that a save after an undo is not dropped. The other screen's write looks like one.

**It is open,** with no script or test. No fix has been tried or designed.
