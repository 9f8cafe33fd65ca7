# An edit can reach the wrong one of two moved items that have one id

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** Jobs a and b each had a part `p`. After four or five offline moves and changes of those two, 5 of 20,000 random histories ended wrongly, with no conflict. A change had gone to the other part, a move had been dropped, or a part had been doubled.

**Cause.** A departure names an item by its id, and a move gives that a suffix only while its author sees a namesake. There are three ways to go wrong.

- Two devices make the same move, and only one adds the suffix. The server keeps the first id, and the second device's next edit names the namesake.
- Both items leave one record in turn, under the same id. The second departure supersedes the first.
- A relocated change gives its item an id that another has in the same write, where only a rejected edit had put that one. The array is then stored whole.

**Fix.** None yet for some late edits to removed namesakes, which are conflicts, and a fix for the rest. A first fix mended those three ways one by one, and left 3 silent faults in 130,000 histories, and many more that had a conflict about something else. Two rules now close the family (`model/lens/namesakes.go`).

- No move brings an item into a record under an id that another has, or has had. It gains a suffix instead. For that, a record remembers the hashes of the last 256 ids that have been removed from it, if old apps choose them. A record and an id then name one item for good, and the departures lead to where it is. [A removal that the mover has seen no longer counts](item-comes-back-under-another-id.md).
- A device may know an item by another record or id, since its move was rejected or the server chose the id. Each such arrival leaves a note, and the device's latest says what it means. A move leaves a departure only under the item's real id.

An app can still create an item under an id that another has had. An edit then goes to the one that has all the values of its base which the other has, and more. If neither does, it is rejected, and kept. So is a move on top of a pending edit that would replace a namesake.

We played histories of three to eight edits by two devices, with a quarter of the edits rejected. Of those in which the server rejected none itself, 58 in 8,000 had ended wrongly, and none in 60,000 does. We then added removals, syncs, an old app and a third namesake, and compared each history with the same one for unique ids.
One in 20,000 differs. The part had gained a suffix and been removed, and two late edits each brought it back, under the id that it knew. Both were conflicts.

So an edit that brings an item back now leaves a departure from where it was removed, which the next late edit follows. That alone sent some changes to a namesake, so an item that is found by its id in another record is now traced as well.
In 40,000 histories with three times the removals, an item had been doubled 59 times, and is now 3 times. Of the 15 histories that differed from those with unique ids, 5 still do, and no new one does.
Two kinds remain. If an item is removed from the record in which the late writer knows it, a departure would lead from that record to itself. And if two namesakes are removed from one record, and one has come back, a change to the other reaches it.

**Test.** `model/lens/namesakes_test.go` has the stories and the comparison. `TestAnEditReachesItsOwnItemAfterANamesakeHasHadItsID` and the two after it are in `model/lens/relocate_test.go`, and `TestAChangeThatMayBeForEitherOfTwoNamesakesIsRejected` is in `internal/shard/space/items_test.go`.
`TestAnItemThatGainedASuffixComesBackOnce` is in `namesakes_test.go`. `TestAnItemThatWasRemovedFromItsFirstRecordComesBackOnce` and `TestLateChangesToTwoRemovedNamesakesBringBackBoth` in `model/lens/known_test.go` are expected to fail.

**Cost.** An item's id may gain a suffix at the server that its mover's device had not given it. Every write to an extracted array is now decoded, and a removal rewrites the record's row of departures.
About 3% of those histories have an edit that the server rejects, nearly always on top of a rejected move.

**Review.** This was of the first part of the fix. Its test of a doubtful change fails without the rejection. We read the new code for orders of maps and for work that is not counted, and found nothing that replicas could disagree on. We played no further random histories.
With items that are plain values, [the comparison of two namesakes panicked](plain-namesakes-panic.md), which is fixed.

A second review was of the two rules. We played the comparison with unique ids 24,000 more times, with more removals and syncs. Three histories differed: two in which a removed part came back twice, with conflicts, and one in which a namesake was removed.
That one [is fixed, and so is the suffix that an item gained with no namesake at all](item-comes-back-under-another-id.md). The expected failure had stopped showing its bug, since its last edit was rejected, and has a new story. We did not try erasure or the TypeScript SDK.

A third review was of the departure that an item leaves when it comes back. We played 12,000 histories with many removals, with the code before and after it. With unique ids, 38 had doubled a part and no longer do, and none has begun to.
In 27 more the parts differ, and in the six that we read, a late move or removal now reaches the part that had come back, with a conflict. Two histories with namesakes have come to differ from those with unique ids. Both had doubled a part, and no longer do, but in one the server rejects a move, and keeps it.
