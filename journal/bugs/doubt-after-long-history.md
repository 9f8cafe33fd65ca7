# After a long history, to replace an item was a conflict although it hid nothing

**How it showed.** Two versions took 40 turns at a converted array. An old app then replaced an item that had no hidden value, and was told of a conflict.

**Cause.** The cells that the write read were too many for its conflict to hold, and without them every guess is shown.

**Fix.** The conflict then holds only the cells since each version last wrote, which have all that is hidden. If even those are too many, or one had raced, the guess is still shown.

**Test.** `TestADoubtAfterALongHistoryIsStillChecked` in `model/lens/items_test.go`.

**Cost.** None.

**Review.** Its test fails when the fix is taken out of the Go code. The code was read, and no other case was run.
