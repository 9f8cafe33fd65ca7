# To put back a nested item does not close the conflict over its removal

**Who found it.** A model, by reading. Another wrote a script for it.

**How it showed.** Ana's version showed no photos. She removed a check from a room, which opened a conflict over its photo, and put it back. The photo returned, and the conflict stayed open.

**The cause.** A conflict names only its outermost item, and only the return of such an item closed any. One conflict can hold several removals inside that item, so the return of one of them proves nothing.

**The fix.** When a nested item is put back, each such conflict of its outermost item closes if the array now has every item and value of its lost side. If the item has come back with another value, the conflict stays, which errs on the safe side.

**The test** is `lab/bugs/nested-put-back.test.js`.

**The cost.** Such a write reads its record's conflicts, as the return of an outermost item does.
