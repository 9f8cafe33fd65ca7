# A clash in a text is told to nobody, if the last two writes were its author's own

**How it showed.** In one of 100 random histories with held edits, a device's held edits and its later ones took turns on a text. The last had missed two colleagues' writes, and its merge had to guess at a word that seemed to have moved. The reference demands a conflict, and there was none.

**Cause.** A write looked only at a merged cell's own stamp and its `with`. Here the author had seen both, since they came from two launches of its device, and the colleagues were among the earlier stamps.
So the write seemed to have missed nothing. Its cell also forgot those colleagues, whose work a later write or delete could then have removed in silence. Two tabs can do the same, and to any field that merges.

**Fix.** For an author who has seen both, the last earlier stamp that it missed takes the place of the `with`. That colleague is told of a clash, and the next merged cell goes on naming her and those before her.

**Test.** `TestAClashIsToldThoughTheLastTwoWritesWereItsAuthorsOwn` in `model/lens/additions_test.go`, its twin in `js/client/test/lens-agreement.test.ts`, and `TestTheReferenceAgreesOnAClashAfterTwoLaunchesOfOneDevice`, which plays the history that showed it.

**Cost.** Nodes and devices must upgrade together.

**Review.** A second reader put two to five writes from three launches after one to three colleagues, and ended with a clash in a list or a write with no base, from a fourth launch. The last colleague was told each time. The reference agreed on 900 histories with held edits and HTTP writers. Deletes were not checked.
