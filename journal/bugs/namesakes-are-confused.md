# An edit can reach the wrong one of two moved items that have one id

**How it showed.** Jobs a and b each had a part `p`. After four or five offline moves and changes of those two, 5 of 20,000 random histories ended wrongly, with no conflict. A change had gone to the other part, a move had been dropped, or a part had been doubled.

**Cause.** A departure names an item by its id, and a move gives that a suffix only while its author sees a namesake. There are three ways to go wrong.

- Two devices make the same move, and only one adds the suffix. The server keeps the first id, and the second device's next edit names the namesake.
- Both items leave one record in turn, under the same id. The second departure supersedes the first.
- A relocated change gives its item an id that another has in the same write, where only a rejected edit had put that one. The array is then stored whole.

**Fix.** None yet for some races, of which nearly all end with a conflict, and a fix for the three ways above. [Three other causes](move-after-two-rejected-moves.md) had been fixed before.

- If an item arrives under another id than its mover gave it, the server notes that for the mover's later edits.
- A departure no longer supersedes one whose item arrived under another id. A move leaves a departure only in the record from which the item really goes, and under its real id too.
- If two items may be meant, the edit goes to the one that has all the values of its base which the other has, and more. If neither does, it is rejected, and kept.
- An item that only a rejected move had put into a write is left out of it, if its id is really another's.
- A move on top of a pending edit is rejected if it would replace a namesake, even if somebody has written that array unseen. The conflict with that write had not said that an item was lost.

We played random histories of three to six edits by two devices, with a quarter of the edits rejected. Before, 41 of 30,000 ended wrongly with no conflict and no rejection. Now 3 of 130,000 others do, each with six edits and a race. We have not found their cause.
Of 20,000, 53 still end wrongly with a conflict, which may be about something else. In one kind, a device's writes to one array are kept as one cell, so to remove an item and bring its namesake reads as a change of the first.
To mend that, a namesake would have to arrive under another id than its device shows. We did not examine the other kinds. Items whose ids are unique in their space are not affected.

**Test.** `TestAnEditReachesItsOwnItemAfterANamesakeHasHadItsID` and the two after it in `model/lens/relocate_test.go`, and `TestAChangeThatMayBeForEitherOfTwoNamesakesIsRejected` in `internal/shard/space/items_test.go`.
`TestAnEditReachesItsOwnItemHoweverNamesakesHaveMoved` in `model/lens/known_test.go` has three of the histories that are left, and is expected to fail.

**Cost.** About 2% of those histories now have an edit that the server rejects, where about 1.5% did. A record may keep a few more departures.

**Review.** Its test of a doubtful change fails without the rejection. We read the new code for orders of maps and for work that is not counted, and found nothing that replicas could disagree on. We played no further random histories.
With items that are plain values, [the comparison of two namesakes panicked](plain-namesakes-panic.md), which is fixed.
