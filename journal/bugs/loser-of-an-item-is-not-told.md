# The author of an item's overwritten value is not told, if somebody has since changed another item

**How it showed.** Ana set a line's quantity in an extracted array. Cy saw that, and added another line. Bo, offline, then overwrote Ana's quantity. The conflict named Cy as the loser, and Ana's device showed none. Old and new apps do the same.

**Cause.** The array is one value, and Cy's write had seen Ana's, so it replaced her cell. A conflict names the writers of the cells that the winner had missed, and no cell says who last changed each item.

**Fix.** None yet. P12 calls for Ana to be told. Cy has lost nothing.

**Test.** In `lab/bugs/settling-a-conflict-over-items.test.js`, the last test is expected to fail.

**Cost.** None.
