# A write that the server disputes is stored with another value than it had merged to

**How it showed.** In a review of [the fix for a second addition](second-resent-addition-undoes-a-removal.md). We disputed 6,406 writes of random histories, and nine left their field with another value than the merge had given.
A repeated word that had been removed was still there, or a repeated member was not added. Each was a conflict.

**Cause.** The shard logs the merged value with the present one as its base. If that base is also the value of its author's last cell, the write continues that cell, and is merged a second time.

**Fix.** The shard tries the write that it is about to log. If the field comes out otherwise, it logs the merged value with no base.

**Test.** `TestAWriteThatAServerDisputesHasTheValueThatItWouldHaveMergedTo` in `model/lens/disputed_test.go`.

**Cost.** An op that may be disputed is applied once more, to a copy of its record.

**Review.** We disputed about 17,000 writes of random histories of words, retried words, HTTP writes and items. Each had the merged value in its author's version. Each was a conflict, but for one to a field that had never been written, where a server finds no removal to dispute.
Other versions had 229 readings that differed from the plain merge. We looked at a dozen. In the texts the write had no base, and [had changed the case of others' words](disputed-write-overwrites-many.md), which is open. In the lists an item had another id, where a lens makes or replaces that.
An edit with a value of the wrong type makes the trial panic, but routing rejects those before a shard sees them.
