# The tests of files and erasure that changed

The black-box tests of release 0.1 were ported to the second core. These expectations differ. [Erasing by address](erasing-by-address.md) and [Pulling files](pulling-files.md) have the designs.

## Erasure

| Test | Before | Now | Why |
|---|---|---|---|
| `AnErasedRecordLeavesNoValueInAnyFileOfAnyNode` | An edit to an erased record that had moved, and to one that had stayed, was `partly_applied` | It is `record_erased`, and the rest is kept | An edit is atomic |
| The same | A late photo was uploaded by the admin | By the edit's writer | A rejected edit erases only its sender's uploads |
| The same | An edit to a child whose create had just been rejected was at once `record_erased` | It is once the search has marked the child | One search serves all that is late |
| The same | The list had a record once for each space | Once, with its `home` | It is a list of addresses |
| `ARejectedEditOfAnySizeIsKept…`, `ALargeRejectedEditIsKept…` | `record_erased`, with no values | `invalid` or `too_large`, and the values go within seconds | The same |
| `AnEditToAnItemOfAnErasedRecord…`, `AnItemIsErasedFromASpace…`, `MoreItemsAreErased…` | A late HTTP edit to an item was `record_erased` | It is `record_missing`, and the values go within seconds | No index leads from an item to its record |
| `AnErasureSaysThatAnItemIsInAnotherRecordsHistory` | To ask again, after `reserve`, gave 422 again | It succeeds | The ledger that told of the gift has been erased |
| `TheListOfErasuresSparesAnItem…`, `AnErasedItemDoesNotPass…` | A second cluster stood for the restored one | It is restored from a backup | Hidden ids are random |
| The same | An item was followed through a change of its key | That case is gone | An item with another key is another item |
| `AnErasureKeepsARejectedEditToAnItemThatWasGivenOnInALaterSpace` | The edit had a wrong type, and was sent after the move | It has an unknown field, and is sent before | It would now follow the item. One with a wrong type is an edit to the array of the record that had the item, and goes with that |
| `AnItemIsErasedWithItsLastHolderAndNoOther` | Its rejected edits had wrong types, and the two jobs of a late gift could part | They have unknown fields, and the jobs move together | As above, and such a gift is now `parted` |
| `ALateEditIsKeptThoughANamesake…` | The old space kept the edit | The new one does | It follows its item |
| `AnErasureKeepsARejectedEditToAnotherRecordsItemWithTheSameID` | Both cases passed | The second is a known issue | No index says whose item an id once was |
| `ARequestForAGoneRecordOfAUnionSparesItsNamesake` | A late edit reached the email that had moved or been erased | It is `record_missing` | Nothing says which of the two had the plain id, so the server does not guess |
| `ADeviceThatHasLeftASpaceForgets…` | An edit to a deleted record gave the rejection | A rule gives it | Such an edit is now applied |

Not ported:

- Those that give the id of a record that has moved to another record. That is now `id_taken`. `ErasureReachesAnEditThatWasPartedInAnotherSpace` has the one kind of namesake that is left.
- `AnErasureTellsItemsWithOneIDApart`, for the known issue above.
- Those of `client/purge_test.go`, which builds ops that no longer exist.
- `AnInvalidEditThatNamesAnErasedRecordIsNotAppliedAgain` and `APendingCreateOfAnErasedRecordIsNotShown`, which use the old protocol.

## Files

| Test | Before | Now | Why |
|---|---|---|---|
| `OnlyWhatNothingNamesIsCollected` | A replaced photo went after the retention | Only once its record's history has expired too | A replay may need it |
| `TheCopiesThatMovesMakeCountTowardsTheMoversQuota`, `AMoveTakesItsFiles…` | A file could not be read until it was copied | It can, and only the copy waits | The new space reads the old one's bytes |
| `AnErasureLetsAFileFollowAnotherRecordThatHasMoved` | The old space stopped serving the shared photo | It serves it until the other record is erased too | Its copy of that record names the photo |
| `ARemovalLosesToAnEdit…`, `ASpaceThatOnceErasedAFile…`, `ABackupAsksAgainForAFile…` | | Gone | They tested commands and debts that no longer exist |

## A second reading

A model that wrote neither the core nor these changes compared the Go tests of erasure and files with release 0.1's. It compared by name, and line by line where 0.1 kept a test in a file about those.

The changed rows are sound. Where another verdict has replaced `record_erased`, the test still waits until the values are gone. A file that stays longer is one that a history or a moved record's copy still names.

**One test that was not ported hid a bug.** `AnErasureTellsItemsWithOneIDApart` was left out for a known issue, and not brought back when that was fixed. It failed on 26 of 60 seeds.
If items share an id, their rows are named like `p@job-1`. A rejected HTTP edit to such a row did not note its item, so its values outlived the erasure, with no word to the admin.
That is fixed, and 120 seeds pass. As in its sibling, the test's rejected edits have an unknown field in place of a wrong type. It no longer avoids jobs that share an id.

`AChildNeverOutlastsItsErasedParent` stands for `purge_test.go`. The two tests that used the old protocol have still not been retold.
