# A retried item loses its fields to a colleague's item with the same id

**How it showed.** In a review of [the fix for a lost retry](retried-item-is-lost-with-its-change.md). Ana retries her addition of a saw of size 1 while her change to it is pending. Bo's saw of size 5, with the same id, reaches the server first.
The saw has size 5, and nobody is told. Two plain additions would have been a conflict.

**Cause.** The retry set only one of the fields that the pending changes had left alone.

**Fix.** It sets all of those.

**Test.** "a retry keeps each field of its item if a colleague adds one with that id first" in `js/client/test/restores.test.ts`.

**Cost.** If a colleague changes any of those fields between the pending change and the retry, the retry puts it back, with a conflict.

**Review.** The test fails without the fix. Against a scripted server we gave Bo's item another size, key or state, left a field null on either side, and made the two equal. We played each until the retry was logged, which the test does not.
Each had the same size and name, and as many conflicts, as two plain additions. We found nothing.
