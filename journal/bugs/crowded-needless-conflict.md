# An addition to a sum was said to have overwritten a write that it had kept

**How it showed.** In a random history with many races (seed 76), Go showed one conflict that the reference ruled out. Every value was right.

**Cause.** To tell whether a write has merged, it is appended once more to the context of its conflict. In the record, a contested cell had read an
earlier addition, and so kept the write from absorbing that. The write did not depend on that cell, so the context lacked it. There the write
did absorb the addition, and was judged as another merge than the one that had been made.

**Fix.** The context also holds the last such reader, in Go, in TypeScript and in section 7.1 of the specification.

**Test.** `TestNoConflictIsShownThatTheReferenceRulesOut` in `lab/history/reference/chains_test.go`.

**Cost.** None. Conflicts that are stored already are shown as before.

**Review.** With the last reader left out of the context, the test now passes, and some 800 crowded histories of 50 edits show the same conflicts. The likely reason is that a conflict's write is no longer added to an earlier sum when it is read. The rule stays for a write that continues a cell, but no test then showed that it is needed.

Since then, `TestAConflictHoldsTheCellThatKeptItsWriteFromAbsorbingAnother` guards it, and fails without it. It looks at the stored conflict, and not at what is shown. In 1,600 further crowded histories,
three writes would have continued a cell in their contexts without the rule, and for one of them (seed 632) `Merged` gave another answer. That case could not be replayed against the reference.
