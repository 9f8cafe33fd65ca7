# The laws failed in one run of seven, on an array that nobody had written

**How it showed.** `TestLaws` with arbitrary lens functions said that a write on top of a pending edit read differently from a plain one, in slots beyond a lens over items.

**Cause.** The law was wrong, and not the fold. Such a write is contested, and in a contest a lens over items reads its other side in place of its memory (section 8.8 of the specification).
A real lens keeps a copy of that side as its memory, so the two writes agree. The hash that stands in for it makes up a memory, so they cannot.

**Fix.** With arbitrary functions, the comparison leaves out the slots that depend on a memory which a contested array has read. Real lenses are held to it as before.
A write that only feeds a lens over items had been compared in its own slot alone. It is now compared in every slot that does not depend on that lens.

**Test.** `TestLaws` in `model/lens/laws_test.go`. `TestAnEditOnTopOfADefaultArrayReadsAsAPlainOneDoes` in `model/lens/ontop_test.go` shows that real lenses agree in this case.

**Cost.** None.

**Review.** With hashes held to the law again, it failed after 101 histories. The exception covers a write of the array only if the functions are hashes, and real lenses passed 12,000 fresh histories.
