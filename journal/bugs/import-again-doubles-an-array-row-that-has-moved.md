# A second import doubled an array's item that had left the space

**Found by** an independent test of the back office.

**How it showed.** A photo was imported and given to another job, which moved. The same file made the photo again.

**Cause.** A space remembers the id of a record that has left, but not those of its arrays' items.

**Fix.** The import reads the history of the record that each new row names, and leaves alone an item that this has given to another. A trace of each item in the old space would need a new stored format. The history does not show a move that has expired from it, or one that an old app made by cutting and pasting. Those count as deletions, which leave no trace.

**Test.** `TestAnArraysItemThatHasLeftIsNotImportedAgain` fails without the fix.

**Cost.** An import into a collection that is made from arrays makes one more request for each record that gains items.
