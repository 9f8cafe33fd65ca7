# An amendment did not repair a moved item that two lenses convert

**How it showed.** Version 2 made centimetres of millimetres, wrongly, and version 3 made metres of those. Version 3 moved a part of 200 mm, and version 2 moved it on. After the amendment it read 2,000 mm, and nobody was told.
When [an array was written afresh](amend-misses-a-moved-item.md), the same befell items that the mover had not touched. A review of that fix found both.

**Cause.** To find which side had written a value, the server folds the record with all lenses blank. A write of millimetres then changes no centimetres, which are null already, and so leaves the metres that a mover had copied. Both sides seemed to have written the length, and the later restatement won.

**Fix.** If several lenses compute an array's fields, a value counts as written only if it also stays when each of them alone is blank (`writtenIn` in `model/lens/restate.go`).

**Test.** `TestAnAmendmentRepairsAMovedItemThatTwoLensesConvert` in `model/lens/restate_test.go`. We also played 100 random histories of three versions, with and without ids, under the wrong lens and the right one. Ten had differed after the amendment, and none does.

**Cost.** Behind several such lenses, each blank fold is repeated for each lens, so the steps of a relocation run out sooner. A lens that fails on null makes its fold of no use, and that fold is then passed over.

**Review.** We put three lenses in a row and amended each in turn, after 360 random histories in which the three newer versions moved and measured one part, with an id and without. Each read as it did under lenses that had been right, and no record had a note. These histories had no races.
