# A restore stripped a moved item of its change

**Found by** an independent test of restores.

**How it showed.** Ana marked a check as leaking, and Bo, who saw that, gave it to another job. He reconnected first, and the check said "pass". Only Ana had a conflict.

**Cause.** By reading, the move took the item as the backup had it, and her write then found no item.

**Fix.** [Her change follows the item](item-loses-its-change-after-a-restore.md).

**Test.** "an item keeps its change if its later move returns first" in `lab/bugs/order-of-return.test.js`.
