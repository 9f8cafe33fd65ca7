# An amendment did not repair an item that was moved to another record

**How it showed.** An old app measured a part as 200 mm. Under a wrong divisor, a new app moved the part to another job. After the amendment it read 2,000 mm.

**Cause.** A move adds the item to the other array as the mover's version shows it. That record has no earlier cell for it, so each of its values counted as typed by the mover.
The same befell the items that stayed behind when two moves raced, since the server then writes the array with no base.

**Fix.** None yet for a record that has gained dozens of items, and a fix for any other. The server ends such an edit with a restatement (`model/lens/restate.go`). That is an op which writes 200 mm again, in the old app's slot of the new record, with a base that lacks it. It changes nothing until the lens is amended.
To write the whole move as an old app would had spoilt a part that a new app had measured, so each field is restated only on the side that wrote it. The server finds that side by folding the record with lenses whose expressions all give null.
It works in both directions, so a value that a newer version wrote also survives an older version's move.

The restatement is not an op of the edit's version. Its conflicts are hidden, since the move beside it has the same ones, and it is left out of the work that a refusal keeps.

**Test.** `TestAnAmendmentRepairsAnItemThatWasMoved` in `model/lens/restate_test.go`. The test beside it plays random races of three versions under a wrong lens and under the right one, and compares them after the amendment.
`js/client/test/arrays.test.ts` has the case on a real node, and a clash with such an edit. `TestAnAmendmentRepairsEachOfManyItemsThatWereMovedToOneRecord` in `model/lens/known_test.go` is expected to fail.

**Cost.** Each move behind a converting lens reads its records, and so starts a proposal of its own. It logs the array once more, and leaves two more cells in the new record until that array is emptied. The log and a record's history show the op as an update that sets nothing. Nodes and devices must upgrade together.

A restatement is left out if it would pass the limit on an edit's size or on [the steps of a relocation](relocation-holds-a-shard.md), or if the lens would take the item for another, as it may if the item has no key and no other field. The steps ran out at the 39th small item that was moved into one record, since each restatement folds the cells of those before it. Two of its six folds have been saved. To fold less would only put the limit off, and every read folds those cells too.
We weighed two more ways, and built neither. To reject a move that cannot be restated would refuse ordinary work under a lens that is right. To drop the cells, by emptying the array and writing it again,
would lose the values that only an older version holds, and would name the mover in other people's conflicts. The fold itself would have to keep one pair of cells for a run of such moves.
A null that the lens had turned into a value is not restated either. `migrate review` lists every move that was made under the wrong lens, these included.

**Review.** On a real node we moved one part and then amended the lens: from a device and over HTTP, as a held edit, with a backup and a restore in between, after its job had gone to another space, beside an old app's
unseen change, and with the move still offline. The server and both devices read it rightly each time that we asked them. The log shows no value of the restatement, and once both jobs had been erased it had none of the part's. We did not run the sink.
Two things were wrong. [A rule judged the restatement](rule-refuses-a-restatement.md), which is fixed. [A late move that follows its records to another space](item-move-is-split-between-spaces.md) was not restated, which is still so if the two end in different spaces.
The held move also showed a conflict after the amendment, as did a held change of the length, which has no restatement. Each had a base that the wrong lens had made.
`TestTheWorkOfARefusedMoveHasNoRestatement` and `TestAMoveWithNoRoomForItsRestatementIsStillRelocated` in `internal/shard/space/items_test.go` are new, and each fails without its part of the fix. No test keeps a restatement's side of a conflict.
