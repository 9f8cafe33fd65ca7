# A word that was written again never arrived, if its first edit had been rejected

**How it showed.** Bo added "Leaks." to some notes that a lens converts, and that edit was rejected. Before he learned that, he cut the word and wrote it again. Both edits were applied, and no version had the word. Nobody was told. A random history showed it.

**Cause.** His last two writes became one cell, whose base and value both had the word, so it changed nothing. [A set had this fault too](member-put-back-is-lost.md), and only that had been fixed.

**Fix.** A write that adds a word which its author's last cell removed gets a cell of its own, in Go, TypeScript, the reference and section 8.2 of the specification.

**Test.** `TestAWordThatIsWrittenAgainArrivesThoughItsFirstEditWasRejected` in `model/lens/additions_test.go`.

**Cost.** One more cell each time that a backlog puts a word back behind a lens, until a plain write ends the chain.

**Review.** Without the fix in Go, the test fails. One writer then made 1,500 random backlogs of a text behind a lens, and as many of a set, with a quarter of the edits rejected. No word or member that an applied edit had added went missing. A word whose cut was rejected can stay beside the copy that is typed later, as it does with no lens.
