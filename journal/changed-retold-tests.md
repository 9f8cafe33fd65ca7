# The last tests of the first core to be retold

A model that wrote neither core listed the Go tests that the first core had and the second lacks, and read the bodies of 25 about nodes, erasure, downloads and restores. It judged the others by their names and by the other pages of changed tests.

## Retold

| Test | What it now expects |
|---|---|
| `APendingCreateOfAnErasedRecordIsNotShown`, `AnAppliedEditStaysInACopyWhoseFeedIsDenied`, `AnEditThatARestoreTakesBackWaitsForItsSecondVerdict`, `ARestoreIsSavedAlthoughTheQueueDoesNotFitASecondTime`, `AColleaguesItemStaysOnShowBetweenTheNews…`, `AnEntityStaysDeletedIfARestoreLosesItsRecord` | The same of what a device shows and keeps. Their checks of the first protocol's fields are gone |
| `AnInvalidEditThatNamesAnErasedRecordIsNotAppliedAgain` | The same refusal. In place of the code `record_erased`, the erased values must leave the kept edit |
| `AClusterThatHasLostHalfOfAMoveCanBeBackedUp` | Each job is in its new space alone, since a restore now repairs moves |
| `AMoveBelowALostPositionIsNotMissed` | Each job is in exactly one space, whichever shard is copied first. The old test counted on three whole rounds of copies, and a backup now copies again only a shard that is behind |
| `ARefusalFollowsAFormerHolderThroughEveryMove` | The refusal names the space from which the holder has moved, and no longer its present one. So the test erases it through the space that is named |
| `ACreateChangesNoRecordThatAnUnsafeRecoveryHasBroughtBack`, now `ACreateDoesNotSilentlyReplace…` | A conflict in place of a rejection, as after a restore |
| `AnHTTPWriteWithALostCursorReachesNoNamesake`, now `…ConflictsWithARecordThatWasCreatedAgain` | **This is looser.** A write is applied to whatever record now has the address, where release 0.1 said `record_missing`. It is a conflict if it replaces a value, and silent if it fills an empty field |

## Not retold

| Tests | Why |
|---|---|
| The six of a command on which every replica panics | Replicas run no logic |
| `AVerdictThatCannotBeSaved…`, `AnEditWhoseOpsAreAllDropped…`, `ALateEditToAnItemShowsNothing…`, `ARejectedLateEditToAnItem…`, `AWriteWithABarePosition…` | Each has a counterpart under another name |
| `AGapChangesNoNumber…`, `AResentEditStaysBetween…`, `AfterARestoreAPendingUpdate…`, `AnotherUsersDownload…`, `AnEditThatADownloadHadAbsorbed…`, `AReadOfAChain…`, `ABackupAsksAgain…` | They assert the first protocol's numbers and marks, merging on read, or debts of files |

## A second reading of two other changes

**`TestHistoryShowsWhatWasOverwritten`** gained a fifth conflict, between a delete and a create that it had not seen. The other four are unchanged and the list must still match in length, so it is as strict.
The conflict is of little use to Ana, since none of her values stand and she already has one for her photo.

**`TestCorners`** lost two cases with the function that they called, which no code used any more. Their stories still matter, and `TestTwoChangesToOneItem` now plays them on a real node.
A cleared field stays clear beside a colleague's change, as before. An item that one user removed and another changed used to come back, with a conflict. It now stays removed, with a conflict for both, as [the specification](../spec/arrays.md#6-removed-items) says.
