# An item that an old app had moved changed its id when a new app moved it back

**How it showed.** No two parts had ever had one id. An old app cut part `p` from job a and added it to job e. A new app, which had synced, moved it back, and every version then read its id as `p@e`, with no conflict. A late change to `p` then doubled it.
A review of [the fix for namesakes](namesakes-are-confused.md) found it. That entry had it as a cost, but it takes no race and no namesake.

**Cause.** A move added a suffix if any item with that id had ever been removed from the new record. An old app can move an item only by removing it.

**Fix.** The note of a removal has its position, and the suffix is added only if the mover's device had not synced that far. Otherwise the item keeps its id, and the record notes that the id is reused (`model/lens/namesakes.go`).
An edit from before then, whose way to its item leads through that id, is rejected and kept, unless its base has the item just as that is.

The same random histories found two more faults. A move of a removed item, on top of rejected moves, removed the namesake that had its id. That is now rejected. And if two items of a base led to one place, the order of a map chose between them, so replicas could have differed. The renamed one now always wins.

**Test.** `TestAnItemThatAnOldAppHadMovedComesBackUnderItsID` and the two after it in `model/lens/namesakes_test.go`. The last of them, and the first, show wrong data without the fix.

**Cost.** If a namesake does take the id of a removed item, a late change to the removed one is rejected, where it used to bring that back with a conflict. If the two have equal values, the change reaches the namesake.
Where no two items share an id, a late change is rejected only if its item was removed from its record, moved back there and changed, all unseen.

**Review.** We played 6,000 random histories of parts with ids of their own, which an old app cut and pasted while new apps moved and changed them. None that had no conflict and no rejection lost a change or doubled a part. Eight of those ended with a suffix, and we did not trace them. In 246 the server rejected an edit, so the cost above is not rare where old apps move items.
On a real node, two new apps and an old one of the TypeScript SDK played 201 random offline histories twice: with two parts that share an id, and with two that do not. In 125 a part ended with a suffix. The two agreed on the device after each edit and on every device at the end, and nothing was rejected.
