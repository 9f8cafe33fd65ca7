# A late move of an item is split in two when its records have gone to another space

**How it showed.** A device moved a part from job a to job b offline, and a colleague moved it to job c. All three jobs then went to another space. After the device had synced, the part was in b and in c, with no conflict.
With no race, the part moved, but [an amendment](amend-misses-a-moved-item.md) then read its 200 mm as 2,000. A review of that fix found both.

**Cause.** Each record forwards its own part of a late edit. The new space logs one edit that removes an item and another that adds one, so it sees no move to [relocate](item-moved-twice.md) or to restate.
The notes of where a record's items had gone were also dropped when it left. So a late removal of an item that a colleague had moved did nothing, and nobody was told.

**Fix.** See `internal/shard/space/items_away.go` and `items_brought.go`.

- If both records have gone to one space, the two writes go there as one edit, by the earlier departure. Its author counts as having seen nothing of the later record, which does no harm to a write that has a base.
- A record takes its notes along. One that names a record which stays behind only says that the item has gone. A late move or removal of such an item is rejected, and kept.
- If the writes must part, the removal gets a claim before it: a write of the item over a base that has only its id. The new space leaves that out if the item is still there. Otherwise it is a conflict or a rejection.
- If they part behind a converting lens, the space first finds out which version had written each value of the item. If its first record has left, the node that proposes the edit asks the space which now has that. The answer goes with the addition, and whichever space decides that restates the item. If there is no answer, since the item has gone, the record gets [a note that makes an amendment fail](amend-misses-a-moved-item.md).

To reject every move whose writes must part would have been simpler, and would have covered amendments. But nobody has raced with most such moves, and the author's next change to the item would then have doubled it.

**Test.** `internal/shard/space/items_away_test.go` plays each race with the jobs leaving in eleven ways, and an amendment after they have left in fifty. `js/client/test/arrays.test.ts` has the amendment on a real node.

**Cost.** A move's command has the notes, as far as they fit in its 4 MiB. A joined move [parts again](item-move-is-rejected-after-two-moves.md) if either record has since gone on alone. The writes are not joined if the edit also changes something else in the later record.
Where the writes part, a race can leave the item in two spaces, with a conflict or with the verdict `partly_applied`. An item that has nothing but an id gets no claim.
A parted move behind a converting lens takes one more proposal, and a read for each space that its first record has been in. A batch has a new field for the answer, and there is a new refusal.

**Review.** This was of the first part of the fix. Its test of jobs that move together fails if no notes are carried. By reading, the notes share the move's 4 MiB, and every replica stores the same ones, since they come in the command. Notes that do not fit are dropped with no word, and those that do leave less room for marks. We tested neither limit.
Late moves out of arrays of up to 0.9 MiB went through with their claims. Four things broke. [A write to another array was taken for a claim, and lost](write-is-taken-for-a-claim.md). [A forged base reached the log](claim-logs-a-forged-base.md).
[A late removal could still miss its item in silence](late-removal-misses-a-strayed-item.md). Those three are fixed. [The notes kept the ids of an erased array's items](moved-item-id-outlives-its-array.md), which is fixed in part.

A second review was of the joined and the parted writes. We played 2,322 random stories, in which three jobs went between three spaces up to five times, returns included, before, between and after a late move and a rival's move, removal or change. Each ended rightly, or with a conflict or a rejection. They had no converting lens, so the question to another space has not been reviewed.
