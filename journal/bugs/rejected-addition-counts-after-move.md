# A rejected addition still counted, after its record had moved

**How it showed.** The second audit ended with a sum of 1007, not 1005. A device had added 2 in a ticket's old space, and then 7 on top of that in the new one.
The first edit was rejected, and the second wrote a value that included it.

**Cause.** An op did not say that its base showed a pending edit, if that edit had been sent to another space. So the write was not on top, met no rival, and was plain.

**Fix.** Both clients say so for every pending edit that they show, wherever it was sent.

**Test.** `TestARejectedEditIsLeftOutOfOneThatWasMadeOnTopOfItInAnotherSpace` in `client/move_test.go`, and "a rejected addition is left out of
one that was made on top of it in another space" in `js/client/test/moves.test.ts`.

**Cost.** None.

**Review.** The SDK had no test, and still had the bug: it worked out that the edit was on show, and dropped that when it wrote the op. That is now fixed.
