# A move from release 0.1 took another item

**Found by** an independent test of the upgrade.

**How it showed.** Offline on 0.1, Ana gave the check "Gas" to another job, and Bo deleted it. After the upgrade her edit moved "Ladder", which shared only its result.

**Cause.** A move carries its item alone, so no other item of its base could claim the one that resembled it.

**Fix.** A lone item is matched only with one that has its key, that contradicts it nowhere, or that agrees in more fields than it contradicts. Otherwise it keeps its id.

**Test.** [lookalikes.test.mjs](../../lab/upgrade/lookalikes.test.mjs), on data that release 0.1 recorded.

**Cost.** If a colleague changed half of an item's values in 0.1, and with them its id, its queued move is a conflict.
