# An erasure empties a rejected edit to an item that was given on, if another with its id has been erased

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In 2 of 60 longer stories of `TestAnErasureTellsItemsWithOneIDApart`. A photo is given to a second job, which leaves the space and gives it to a third. In the first space, another job's photo with the same id is erased.
The erasure of the second job then empties a kept HTTP edit to the first photo, which still lives (P16).

**Cause.** `received` in `internal/shard/space/erase_items.go` follows an item back to its former holders if its id is marked as erased, even if the record has given it away.

**Fix.** None yet. We made it pass over every item that the record has given away. That mended both stories, and the API's tests of erasure passed. But gifts are noted by the giver's id, so a namesake's gift would then spare an item that must go.
That would answer 200 and leave values, which is worse, so we did not keep it.

**Test.** `TestAnErasureKeepsARejectedEditToAnItemThatWasGivenOnThoughANamesakeIsErased` in `internal/edge/api/known_test.go` is expected to fail.

**Cost.** None.
