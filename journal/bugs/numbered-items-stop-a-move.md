# A job could not move if its items were numbered from 1

**How it showed.** An old app numbers the lines of each job, and a newer version shows them as a collection. A move was refused as `id_taken` whenever exactly one job of the new space had a line with one of its numbers. A job could not even go back to the space that it had just left. This came with [the fix that checks the ids of items](move-renames-items-of-new-space.md).

**Cause.** The check took every id for one that names an item in the whole collection. Where an app writes the ids inside the array, [to share one is ordinary](bare-id-reaches-another-item.md).

**Fix.** Only those arrays are checked whose ids no version shows inside the array. The others need no pass over their table either.

**Test.** `TestItemsThatEachRecordNumbersNeverStopAMove` in `internal/edge/api/move_test.go`.

**Cost.** In such an array a move can give an item's id a suffix, as any edit can.

**Review.** Its test fails without it. We renamed the array or added a field to its items before it was extracted, and renamed the collection, or renamed or removed a field, afterwards. Each time the job went there and back, and an old app's late line was applied.
