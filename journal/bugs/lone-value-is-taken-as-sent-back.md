# An HTTP update of one field was acknowledged and left out

**How it showed.** Ana cleared a number, and an old app overwrote that with a text which her version shows as null. An office kept her side as the guide says, by an update with `lost.set`. It was acknowledged, and the text stayed. The console's Keep button sends such an update too.
No HTTP write at that version could clear the text, and no old program could set a status that its version showed in place of a newer one. An update that put back an item's value no longer undid its writer's held edit.

**Cause.** [The fix for whole saves](value-that-is-sent-back-is-written.md) left out every value that had no base and showed already, even if it was all that the op said.

**Fix.** An update that sets one field, with no base, is written. If a node has divided an op among records, it goes by the op that the writer sent.

**Test.** "a value that is set by itself is meant", and the case after it, in `TestValuesThatAreSentBackAreNotWritten`, and `TestAnItemsValueThatIsSetByItselfUndoesAHeldEdit`, in `internal/edge/api/forms_test.go`.

**Cost.** A program that sends back one unchanged field by itself, with no base, replaces what its version cannot show. Nothing tells that from a write that is meant, and a base prevents it. In return, an update of one field needs no read.

**Review.** An item's unchanged value was set by itself in 16 ways: with and without a base and a cursor, and before or after a colleague's change or removal. None lost a value or gave a conflict.
Five kinds of conflict were kept with `lost.set` at two versions, as one op and as an op for each field. Each ended as it did before values were left out. The tests were not run with the fix undone.
