# A small held edit to a text is rejected as too large after its record has moved

**How it showed.** In the promise check's clashes with seed 9964, episode 33, which needs no faults. A device wrote a text on top of its own held edit, and the record moved. The held edit was rejected as `too_large` and kept, which is not a ground that P3 allows for so small an edit.

**Cause.** The held edit replaced one word, and the next edit replaced its neighbour. After a move only marks say what the later edits did, and they left a doubt about the order. [An earlier fix](held-word-repeated-after-a-move.md) answered any such doubt by rejecting the whole edit.

**Fix.** The edit is applied, with all its fields, and its write to the text is disputed, so it is a conflict. The space that has the record logs it as a change to the present text, so that to keep the losing side takes back just that change.
Its guess keeps the words of both edits, with the held ones first. So "very" and a second "very" on top of it end as two.

We also built a narrower doubt, which spared a word that had taken the place of just one other. That made this episode no conflict, but misplaced or doubled a word in silence in 8 of 5,000 random backlogs, so it was dropped.
One was "a b c d e", with "b" and "d" replaced in the held edit, "c" then cut, and a word added between the two. With the doubt as it was, none of those 5,000 ended wrongly in silence, and none was rejected.

**Test.** `TestAHeldEditIsAConflictIfItsRecordHasMovedAndItsWordsAreInDoubt` and its neighbours in `internal/shard/space/overtaken_test.go`. The episode passes.
`TestAHeldEditThatMergesRightlyAfterAMoveIsNoConflict` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** In those backlogs the guess was right in four conflicts of five. The others need a person to correct the text, where before a person had to retry the edit. A dispute also tells the last four colleagues who had written the text unseen, although they have lost nothing.
The shard reads the record for such an edit. Nodes must upgrade together.

**Review.** In 1,200 random backlogs the record moved once or there and back, and in four of five a colleague added a word, cut one or cleared the text, before or after the move. In 600 more, it moved before the held edit came or just after.
Every held edit was applied, and only once. A colleague's word was never lost or doubled, and one that he had cut came back only with a conflict. Where he had cut nothing, a text that differed from the device's last was always a conflict. Texts behind a lens were not tried.
