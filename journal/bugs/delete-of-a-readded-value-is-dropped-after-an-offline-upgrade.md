# The delete of a row was dropped if its value had been removed and added again

**Found by** an independent test of the clients.

**How it showed.** Offline, Ana unticked "gas" and ticked it again. Her app was upgraded to a version with rows, and she deleted that row. It was back after the sync, with no conflict.

**Cause.** Her device derived the same id for both values. The server noted that as an alias of the new item, but took any id of a removed item for that item.

**Fix.** An id in a base does not mean an item whose removal its author had seen.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js).

**Cost.** None.
