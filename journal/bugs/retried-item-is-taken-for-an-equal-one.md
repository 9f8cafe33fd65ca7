# A retried item is taken for an equal one that a colleague has just added

**How it showed.** In a review of [the fix for a lost retry](retried-item-is-lost-with-its-change.md). Ana retries her addition of a saw while her change to it is pending. Bo adds an equal saw, which reaches the server before both.
Her change goes to his saw, and her retry adds none. There is one saw where there should be two, and nobody is told. It is a cost of [the fix for a doubled item](retried-item-is-doubled.md).

**Cause.** The ids of both saws are made from their content. The device takes its pending change for proof that the saw will come along, and the server's record does not say whose saw the change has met.

**Fix.** None yet. We tried to let the retry add such an item as usual. That doubles it whenever no colleague has added one, which is far more common, and five tests of retries and restores then fail.
The device could keep the addition until the change has its verdict, and send it only if that change has brought nothing along.

**Test.** "a retry adds its item if a colleague adds an equal one first" in `js/client/test/restores.test.ts`, which is expected to fail.

**Cost.** None.
