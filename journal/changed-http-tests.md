# The HTTP tests whose expectations changed

The tests of `internal/edge/api` are part of the safety net. They run on the second core unchanged, but for these. [The HTTP API on the second core](http-on-the-leader.md) has the bugs that they found.

## Changed by the design

| Test | Before | Now | Why |
|---|---|---|---|
| `AnEditToAnItemMeetsWhatItsWriterHadMissed` | A second move won, with a conflict. So did a parent that was sent back with only a cursor | The item stays, and the conflict's lost side makes the move | A late change does not follow an item |
| | A change to a removed item brought it back, with a conflict | The conflict's lost side brings it back | A change to a removed item stays out of sight |
| | A cursor could stand for the base of a removed item | `record_missing`, and the edit is kept | With no base, the base is the present value |
| | Removing an item from a whole array removed it from the record to which it had moved | It stays, with a conflict | A late change does not follow an item |
| `AnEditHoldsNothingOfARejectedOneInItsRequest` | A sum had no conflict | A conflict offers the figure as sent | After a rejection, a write to a sum is no increment |
| | With no cursor, a plain array was rebased unless the rejected edit was invalid | It is replaced, with a conflict | Edits no longer name those that they follow |
| `AWholeSaveUndoesItsWritersHeldEdit`, now `AWholeSaveMeets...` | A value that was sent back undid the writer's held edit | In 5 of its 10 cases the held edit now applies | What equals the present value is not written. A device does the same |
| `AnItemsValueThatIsSetByItselfUndoesAHeldEdit`, and the known bug `ASaveOfAnItemUndoes...` | The same, for an item | Removed | As above. The previous test has the case |
| `ARejectedEditIsKeptShownAndAppliedAgain` | A failed reapply took a position, and a repeat got the first verdict | It takes none, and a repeat is told `applied` | An edit has one key, and a repeat gets its present receipt |
| `ARuleThatAMigrationLeavesBehind...` | A repeat of a released edit got `rule_undecided` | `applied` | The same |
| | The quota was 2,000 bytes | 2,400 | A kept edit has both its JSON and its ops |
| `AHistoryInPagesListsARejectedEditsConflictOnce`, now `...EachRejectedEditOnce` | An edit that was rejected as `record_deleted` also opened a conflict | It is listed only under `rejected` | A rejected op has no effect |
| `HistoryShowsWhatWasOverwritten` | `work` on a child was its `create` | It names the child | A conflict holds only its own record's values |
| `TheConflictsOfALongChainAreListedInPages` | The lost `value` was the address as written | The test reads the street in `set` | A side is what would bring it back |
| `AnEditWhoseOpsAreAllDroppedIsApplied`, now `AnEditThatOnlyPlaces...` | The log left out the op | It has it | The log has edits as they were written |
| `AnImportLeavesAloneAnItemThatHasMovedToAnotherRecord` | `id_taken` | A second item is added, and the first is untouched. `known` still tells the importer to leave it out | No record notes where an item went |
| `AnAmendmentListsTheRecordsThatItCouldNotRepair` | An item that could not be restated | A merged value that has outlived its history | That is what an amendment now cannot repair |
| `AnAmendmentRepairsEveryRead`, `EveryReadAgreesAtEveryVersion` | | They pass over the repair's line in `changes` | A repair is an entry of the log |

## Gains

| Test | Now |
|---|---|
| `ATrimmedLogSaysSo` | The op is exact, since the record has its own history |
| `EditsThatAreCostlyToJudgeAllGetVerdicts` | Two edits that read a large field are judged, and not held |
| Four tests of `known_test.go`, now in `own_writes_test.go` | They pass, and are ordinary tests |

## Removed with what they tested

`ASlowReplayIsDoneInSteps`, `AReplayThatTheCacheCannotHoldIsNotGivenUp`, `AReplayOfMoreRecordsThanTheCacheHoldsEnds`, `APageThatWasSlowToPrepareEndsWithinItsAskersWait` and
`AReadOfAChainOverALargeValueIsCharged`: a read no longer replays or merges.

## Left to the work on moves, erasure, files and backups

- All of `move_test.go`, `erase_test.go`, `items_test.go`, `items_stories_test.go`, `items_shared_ids_test.go` and `backup_format_test.go`.
- Those of `named_test.go`, `known_test.go`, `follower_test.go`, `edits_test.go`, `spaces_test.go`, `rules_test.go` and `revoke_test.go` that move or erase a record, restore a backup or fetch a file.
- The last three cases of `WritesOfWholeLists`, the moves and erasures in the followers' `stir`, and the file in `EveryEndpointAgainstEveryToken`.
- In the sink's tests, whatever follows a call of `needs`, which skips until the endpoint is served.

## A second reading

A model that wrote neither the core nor these changes read each row against the design's list of what users see change. It played the doubtful ones on real nodes.

Most rows follow from the design, and keep the work. Two do not, and each is a known issue:

- **`AWholeSaveMeets...` now expects a silent loss in 5 of its cases.** The office's 3 hours are held, it saves the form with 2, and the record ends with 3 and no conflict. The same figure, sent alone, stands. That has since been [fixed](changed-verdict-tests.md).

An import that ignores `known` now doubles an item that has moved, where it was refused. That follows from the design, since no record notes where an item went.
