# A cleared field of an item is filled in silence, if four others have written the list in between

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In a review of [the fix for one such write](later-write-hides-a-cleared-field.md). Ana's removal of a seal is rejected, and Bo clears its quantity in another version. Four colleagues who have not seen that each add an item.
Ana then adds the seal with a quantity. The field is filled, and there is no conflict.

**Cause.** A write looks for the null in the last four cells, and a disputed write conflicts with the last four writes that its author had not seen. Both limits bound what a hostile writer can make one write cost.

**Fix.** None yet. We took the first limit out of the Go code. The write was then disputed, but with the four bystanders, and Bo was still not told. Each such write also decoded every contested cell of the list.
A fix would make the conflict with the cell that holds the null, and would need to find that cell at a bounded cost.

**Test.** `TestWhoeverClearedAFieldIsToldAlthoughManyHaveWrittenTheListSince` in `model/lens/known_test.go` is expected to fail.

**Cost.** None.
