# Refused work took its cursor along to another space

**How it showed.** By reading. An edit that [carries its device's cursor](covered-edit-reaches-a-namesake.md) is turned away by a delete, and the record then moves. The conflict's work still had the cursor,
which is a position in the old space. If the deleter made that work again, the new space would go by it to say which record it is for, and could choose a namesake.

**Cause.** A move renumbered the conflict, but not the ops in it.

**Fix.** A move drops the cursor from those ops, as it does from one that is forwarded.

**Test.** `TestAMoveTakesTheCursorFromRefusedWork` in `model/lens/move_test.go`. It checks the moved conflict, and not a later edit.

**Cost.** None.

**Review.** Its test fails without the fix. We read the rest, and tried no later edit either.
