# After a restore, a delete that had been undone has a needless conflict

**Found by** an independent test of restores.

**How it showed.** Ana deleted a job and brought it back. Bo added visits, and deleted it. After a restore he reconnected first, and there was a conflict.

**Cause.** Her undelete gave way to his later delete, so her own delete still stood. It was reported as hiding her undelete.

**Fix.** A returning delete hides nothing that the author of a later one had seen along with it. We first left out every conflict of such a delete, and the laws objected on seed 22612, where the work was a `keep`.

**Test.** `lab/bugs/order-of-return.test.js`.

**Cost.** None.
