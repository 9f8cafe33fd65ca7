# A new item took the hidden values of the one that it replaced, although its app keeps ids

**Found by** the seeded test that compares every spelling of a save, on its first run.

**How it showed.** A save dropped Seal and put an item with no id in its place, among items with their ids. The new item had Seal's mark, in a list that had been an array. My own change to the matching of lists had just brought the same fault to plain lists over HTTP.

**Cause.** An item in the place of a removed one was taken for that one, reworded.

**Fix.** If any saved item has an id, one with none must share a text or all its values with the item that it is taken for. An entry of a list is never matched by its place alone.

**Test.** [spellings.test.ts](../../js/client/test/spellings.test.ts).

**Cost.** None.
