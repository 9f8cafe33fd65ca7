# A restore undid the move of a new item

**Found by** an independent test of restores.

**How it showed.** Ana added a check, and Bo gave it to another job. He reconnected first, and it ended in the first job. Only Bo had a conflict.

**Cause.** By reading, the move found no item, and nothing made it again once the item had returned.

**Fix.** [The move is held until then](item-loses-its-change-after-a-restore.md). The check shows in the first job for a moment, until the server releases the move.

**Test.** "an item is moved again if its addition returns last" in `lab/bugs/order-of-return.test.js`.
