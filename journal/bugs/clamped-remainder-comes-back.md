# Loose items that a lens had clamped away come back, sixty additions later

**How it showed.** An old app counts items, and reads a negative count of boxes as none. The count went below zero and came back, and its 5 loose items were gone. Sixty additions later, one more box of 12 took it from 744 to 761, and nobody was told.

**Cause.** [A long chain of additions is shortened](additions-fill-the-quota.md), and the cells that went were those in which the clamp had dropped the remainder. Law 9 was given an exception for this, but it is a wrong answer. It is less than one of the coarser units.

**Fix.** None yet. Applying an edit runs no lens, so it cannot tell which cells met a clamp. To undo the shortening would have ordinary additions rejected, which is worse.
We had the fold keep a remainder wherever the lens is flat, and the test passed. But behind a lens that reads any count over 10 boxes as 120 items, 500 items then became 416 when somebody wrote 3 boxes. Still to try: also compare the remainder with the lens's step at the new value.

**Test.** `TestARemainderThatAClampHasLostStaysLost` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
