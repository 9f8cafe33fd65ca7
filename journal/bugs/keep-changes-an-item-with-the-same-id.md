# To settle a conflict changes another record's item with the same id

**How it showed.** In a review of [the search for moved items](keep-copies-a-moved-item.md), which caused it. An old app numbers each order's lines from "1". Ana changed line 1 of order a, and Bo removed it and gave line 2 to order b.
`keep("lost")` then took b's own line 1, wrote her quantity into it and moved it to a. If they had both changed the line before he removed it, her quantity went into b's line. While her change waited, both clients showed it on that line.

**Cause.** A device took an item with the same id for the missing one, if one edit had written both arrays. But that edit may have moved some other item.

**Fix.** Where apps choose the ids, the item must also have exactly the content of a side of the conflict, or of the pending write's base. The search by key is not used there.

**Test.** In `js/client/test/items.test.ts`, the tests that end with "with that id". In Go, `TestAPendingChangeDoesNotShowOnAnotherItemWithItsID`.

**Cost.** Until a later fix, such an item was [not recognised](moved-item-is-not-recognised.md) if it had been changed as well as moved. Two items with the same id and the same content can still be confused. The limit on the size of the SDK's core rises to 142,000 bytes.

**Review.** A second reader tried `keep("lost")` at both versions, with a third order's line "1" moved to the same order, and that was spared. A line that had left the contested order before its id was used again [was still taken](keep-takes-an-item-whose-id-was-reused.md), which is now fixed. Pending changes and the Go client were not tried.
