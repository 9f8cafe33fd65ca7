# To keep a side over HTTP can copy an item, or fail to name it

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In 9 of 150 random conflicts over items, which were settled by an update with a side's `set`, as the guide to HTTP says. In five the winner had moved the item, and the update left it in both records, with no conflict.
In four, an old app had given the items of two records one id. The conflict named the item `1`, which its collection showed as `1@a`, so the update was rejected. No bystander's item changed.

**Cause.** A conflict is translated from the cells of its own record. So the side that lost to a move has the item in that array again, and to write that is to add one. Nor can one record say whether another has an item with the same id.
The SDK's `keep` searches the other records. The console's **Keep** does not: it sends that same update.

**Fix.** None yet, and none has been built: this was found too late. The list of conflicts would have to search the table, and a side would have to be a whole edit, since it may change two records.
Until then, read the item in its collection, and change it there.

**Test.** The tests in `lab/bugs/side-of-an-item-is-kept-by-hand.test.js` are expected to fail.

**Cost.** None.
