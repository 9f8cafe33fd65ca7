# An amendment did not repair an item that was moved to another record

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** An old app measured a part as 200 mm. Under a wrong divisor, a new app moved the part to another job. After the amendment it read 2,000 mm.

**Cause.** A move adds the item to the other array as the mover's version shows it. That record has no earlier cell for it, so each of its values counted as typed by the mover.
The same befell the items that stayed behind when two moves raced, since the server then writes the array with no base.

**Fix.** None yet for an array that is too large or too busy to restate, though the amendment then fails and names the record. For any other, the server ends such an edit with a restatement (`model/lens/restate.go`). That is an op which writes 200 mm again, in the old app's slot of the new record, with a base that lacks it. It changes nothing until the lens is amended.
To write the whole move as an old app would had spoilt a part that a new app had measured, so each field is restated only on the side that wrote it. The server finds that side by folding the record with lenses whose expressions all give null.
It works in both directions, so a value that a newer version wrote also survives an older version's move.

The restatement is not an op of the edit's version. Its conflicts are hidden, since the move beside it has the same ones, and it is left out of the work that a refusal keeps.

Each move leaves two cells, so the steps used to run out at the 39th item that was moved into one record. Once an array is slow to fold, the server now empties it, which drops its cells, and writes it again: whole in the mover's slot, and then in each other slot what only that side had written. It does so only if every version then reads the same, with the lenses as they are and with blank ones. It does so after about twenty moves, or after a few if a rule reads the array, since that otherwise met its limit of 64 KiB at the tenth, and the move was held.

Wherever a restatement is left out, the record gets a note of that. `migrate amend` and `migrate rollback --amend` then fail, after the amendment has taken effect, and list those records. They also fail if a shard could not be asked.

**Test.** `TestAnAmendmentRepairsAnItemThatWasMoved` in `model/lens/restate_test.go`. The test beside it plays random races of three versions under a wrong lens and under the right one, and compares them after the amendment.
`js/client/test/arrays.test.ts` has the case on a real node, and a clash with such an edit. `TestAnAmendmentRepairsEachOfManyItemsThatWereMovedToOneRecord` moves 60, and `TestAnArrayThatIsWrittenAfreshStillMerges` in `internal/shard/space/items_test.go` adds a rule and late edits.
`TestAnAmendmentListsTheRecordsThatItCouldNotRepair` in `internal/edge/api` and `TestAnAmendmentFailsUnlessItHasRepairedEveryMovedItem` in `internal/ops/cli` have the failure. `TestAnAmendmentRepairsManyItemsWhoseMoverHadMissedAWrite` in `model/lens/known_test.go` is expected to fail.

**Cost.** Each move behind a converting lens reads its records, and so starts a proposal of its own. It logs the array once more, or up to three times when that is written afresh. The log and a record's history show those ops. A later conflict with a value in an array that was written afresh names the mover, and not whoever had entered it. Nodes and devices must upgrade together.

A restatement is still left out if it would pass the limit on an edit's size or on [the steps of a relocation](relocation-holds-a-shard.md), or if the lens would take the item for another. The steps now run out at about the 190th small item of an array.
They run out at about the 33rd if the mover has missed a write to the array, since the array is then not written afresh. The new cells would be the mover's own, so that her next edit would overwrite the colleague's work with no conflict. Nor is it written afresh if a field of its items is added with a first value.
To reject a move that cannot be restated would refuse ordinary work under a lens that is right. What is left to try is a cell that restates one item, and that needs no fold of its new record.
A null that the lens had turned into a value is not restated either. A note is never dropped, so each later amendment of those lenses fails too.

**Review.** This was of the first part of the fix. On a real node we moved one part and then amended the lens: from a device and over HTTP, as a held edit, with a backup and a restore in between, after its job had gone to another space, beside an old app's
unseen change, and with the move still offline. The server and both devices read it rightly each time that we asked them. The log shows no value of the restatement, and once both jobs had been erased it had none of the part's. We did not run the sink.
Two things were wrong. [A rule judged the restatement](rule-refuses-a-restatement.md), which is fixed. [A late move that follows its records to another space](item-move-is-split-between-spaces.md) was not restated, which is fixed too.
The held move also showed a conflict after the amendment, as did a held change of the length, which has no restatement. Each had a base that the wrong lens had made.
`TestTheWorkOfARefusedMoveHasNoRestatement` and `TestAMoveWithNoRoomForItsRestatementIsStillRelocated` in `internal/shard/space/items_test.go` are new, and each fails without its part of the fix. No test keeps a restatement's side of a conflict.

A second review was of writing an array afresh. We played some thousands of random histories with every possible rewrite and with none, and compared each version's view after each edit. They had six migrations, three kinds of id, late changes, removals and moves by old and new apps, and rejections.
No view differed before an amendment, so no late edit was lost, reverted or doubled. In a few histories a conflict went missing, and we did not find out whether it had been needed. We ran only the Go code.
Three things broke: [an item behind two lenses](amend-misses-an-item-behind-two-lenses.md) and [a rule's limit](restatements-hold-edits-under-a-rule.md), which are fixed, and [the loser of a later conflict](rewritten-array-names-the-mover.md), which is fixed in part.
Where a later version had removed one field of the items and added another, the array was seldom written afresh.
