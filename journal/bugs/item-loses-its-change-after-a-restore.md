# After a restore, an item loses its change or its move

**Found by** an independent test of restores.

**How it showed.** Ana changed a check, and Bo moved it to another job. After a restore Bo reconnected first. Her change was gone, and she had a conflict. If she had instead added the check, his move was undone, and he had one.

**Cause.** Each op found no item where it had left it, and became a stray.

**Fix.** An op that was applied had found its items, so only the order of return can explain that. Its change now follows the item, as if the stray were kept. Its move is held until the item has returned.

**Test.** `lab/bugs/order-of-return.test.js`. The judge of the arrays' laws now requires such a change to be made where its item is.

**Cost.** If the item was added over HTTP and is lost for good, the whole edit with the move stays held until it is retried.
