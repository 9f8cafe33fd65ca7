# A clash in a text is told to nobody, if the last two writes were its author's own

**How it showed.** In one of 100 random histories with held edits, a device's held edits and its later ones took turns on a text. The last had missed two colleagues' writes, and its merge had to guess at a word that seemed to have moved. The reference demands a conflict, and there was none.

**Cause.** From reading the code: a merge that is made at once looks only at a cell's own stamp and its `with`. Here the author had seen both, and the colleagues were among the earlier stamps.

**Fix.** None yet, and nothing has been tried.

**Test.** `TestAClashIsToldThoughTheLastTwoWritesWereItsAuthorsOwn` in `model/lens/known_test.go`, which is expected to fail. `TestTheReferenceAgreesOnWordsAndMembersOverHTTPAndInHeldEdits` meets it too, with `-histories 50`.

**Cost.** None.
