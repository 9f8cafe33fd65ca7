# The same file failed once an item's job had moved

**Found by** an independent test of the back office.

**How it showed.** The row was bad with "exists already", even with `--keep-existing`.

**Cause.** The old space did not know the item's id, so the row was sent, followed its job, and was rejected there.

**Fix.** The import follows the job, and leaves the row alone if that job has the item. A first version only asked whether the new space had the id, which would have dropped a new row whose id another job's item had. Without the right to read the new space, the row is still bad.

**Test.** `TestAnArraysItemThatHasLeftIsNotImportedAgain` fails without the fix.

**Cost.** One request for each such row.
