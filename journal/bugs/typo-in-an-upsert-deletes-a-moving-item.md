# A typo in one row of an upsert deleted the item that it was to take

**Found by** an independent test of the later fixes.

**How it showed.** The corrected file then added a blank item. Likewise, if the row that listed the item was a deleted record's, each run succeeded and left the item where it was.

**Cause.** A bad row never lists its items, and any row that did list one was supposed to take it.

**Fix.** An item moves only if a row claims it. A row that would delete an item is bad while another row lists it or cannot be read.

**Test.** `lab/bugs/upserts-that-move-items.test.js`, which failed without the fix.

**Cost.** One unreadable row holds back every row that drops an item.
