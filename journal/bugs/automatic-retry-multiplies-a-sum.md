# A figure that was typed three times was added three times

**Found by** an independent test of the clients.

**How it showed.** Ana's token could not write. She typed 5 into a sum three times, since each rejection put it back to 0. When her access returned, the SDK retried all three, and the sum was 15.

**Cause.** Each edit added its difference from 0, and the automatic retry compared it only with pending edits.

**Fix.** Both clients leave an edit to the app if its user has since typed that figure afresh. Edits that were made on top of each other are still all retried. A held figure leaves the screen too, so the server now doubts an equal figure that its author has typed twice around a hold.

**Test.** `lab/bugs/sums-and-formulas.test.js`, `client/access_test.go`, and `TestAFigureThatIsTypedAgainWhileTheFirstIsHeldIsAConflict` in `model/resolve/sums_test.go`.

**Cost.** The earlier edits stay rejected, with any other fields that they have, until the app retries or dismisses them.
