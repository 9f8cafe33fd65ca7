# The known issues of release 0.1, played on the second core

The design predicted that most of the 79 known issues of release 0.1 would be gone by construction. It had judged them for items as records, a design that then lost.
So a model that had not written the core played them again, on real nodes and through public interfaces where it could. The old tests used the old core's internals, so each is a retelling.
The new tests were not run against release 0.1, and most play only the main case of a line that lists several.

## Outcomes

The numbers follow the order in that release's README. "Items" and "Records" are two files whose tests begin with those numbers. "Told" means that the user gets a conflict or a kept rejection at the time.
[Limits](../docs/reference/limits.md) states each limit, and [the known issues](../docs/known-issues.md) lists each open line. The known failures in that release's `promises.md` are lines 33, 34, 57, 58, 59 and 79.

| | In release 0.1 | Now | Test |
|---|---|---|---|
| 1 | A value is sent back to a moved or restored record | Gone | [`AValueThatIsSentBackToAMovedRecordIsNotWritten`](../internal/edge/api/move_shapes_test.go), [`AValueThatIsSentBackToADeletedRecordIsNotWritten`](../internal/edge/api/own_writes_test.go) |
| 2 | A held edit to an array outlasts a save of its item | Gone | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 3 | A copied form doubles its item | Gone | [from a fresh copy of what it showed](../js/client/test/forms.test.ts) |
| 4 | A form's second save doubles its item | Gone | [a form's second save adds its item once](../js/client/test/forms.test.ts) |
| 5 | Two forms in one request | Gone | [`TwoFormsOfTwoVersionsInOneRequestConflict`](../internal/edge/api/own_writes_test.go) |
| 6 | A create meets a record that has been brought back | Told, by a conflict. Played with a restore, and not with an old disk | [Records](../lab/bugs/late-edits-to-records.test.js), [`ABarePositionIsNotTrustedAfterARestore`](../internal/ops/backup/backup_test.go) |
| 7 | A late change goes to a similar item | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 8 | The removal of a wholly changed item does nothing | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 9 | A replaced item is misjudged | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 10 | A side is kept by hand over HTTP | Gone | [`side-of-an-item-is-kept-by-hand`](../lab/bugs/side-of-an-item-is-kept-by-hand.test.js) |
| 11 | A moved item is not recognised | Gone | [`moved-item-is-not-recognised`](../lab/bugs/moved-item-is-not-recognised.test.js) |
| 12 | Two pending creates become one after a restore | Told, where their values collide | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 13 | A late edit erases an admin's file | Gone | [`ALateEditSparesAFileThatAnAdminHasYetToName`](../internal/edge/files/chores_test.go) |
| 14 | An erasure empties a rejected edit to another item | Gone. An edit with a wrong type [still goes with the record that had the item](changed-erasure-tests.md) | [Records](../lab/bugs/late-edits-to-records.test.js), [`AnErasureKeepsARejectedEditToAnEarlierItemOfItsRecordWithTheSameID`](../internal/edge/api/erase_edges_test.go) |
| 15 | A form reaches another record with its id | Gone | [the id of a job that has left is taken for ever](../js/client/test/moves.test.ts) |
| 16 | Cents read one off | Gone | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 17 | A change on a rejected addition reaches a replacement | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 18 | A retried word returns to its first place | Told, by a conflict whose lost side has the word in its later place | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 19 | A cleared field is filled in silence | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 20 | A correction replaces the same value in silence | Gone | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 21 | A correction of a sum counts as a difference | Told, by a conflict that offers the figure | [`correction-counts-as-a-difference`](../lab/bugs/correction-counts-as-a-difference.test.js) |
| 22 | A repeated value is left out | Told, by the kept rejection that has it | [`repeated-value-is-left-out`](../lab/bugs/repeated-value-is-left-out.test.js) |
| 23 | A create overwrites a record that has often returned | Told, as `id_taken`. Played with one return, since nothing counts them now | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 24 | Two items with one id are confused | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 25 | An amendment misses a moved item | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 26 | An amendment misses an item that came back | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 27 | A rejected change comes along | Gone | [`rejected-change-comes-from-afar`](../lab/bugs/rejected-change-comes-from-afar.test.js) |
| 28 | A colleague's change is taken for a rejected one | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 29 | A retry doubles an item after a move | Gone | [a retry adds no item twice](../js/client/test/moves.test.ts) |
| 30 | A lost addition overwrites many | Gone | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 31 | A retry in Go undoes a pending change | Gone | [`AChangeToARejectedItemIsMadeWhenTheItemArrives`](../client/retry_test.go) |
| 32 | A create merges with a returned record | Told, as `id_taken` | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 33 | Two histories | Gone for empty disks. [A limit](alone-at-the-start.md) for old copies | [`EmptyDisksNeverFoundASecondCluster`](../internal/replication/cluster/cluster_test.go), [`APermitFoundsOneCluster`](../internal/replication/cluster/consent_test.go), [`FoundersThatArePutBackWhileCutOffAcknowledgeNothing`](../lab/sim/known_test.go) |
| 34 | A copy of a shard keeps erased values | [A limit](bugs/copy-keeps-erased-values.md) | [`AShardIsCopiedThoughErasuresGoOnAndSaysThatItKeepsTheirValues`](../internal/shard/store/transfer_test.go) |
| 35 | A rejected edit outlives an erasure | Gone | [`AnErasureTakesAnEditThatWasRejectedBeforeItsRecordWasMadeAgain`](../internal/services/erasure/random_test.go) |
| 36 | A moved item's values stay in its first record | **Open**. The erasure is refused, and names that record | [`moved-item-outlives-erasure`](../lab/bugs/moved-item-outlives-erasure.test.js) |
| 37 | A field of items cannot be erased | Gone | [`field-of-item-cannot-be-erased`](../lab/bugs/field-of-item-cannot-be-erased.test.js) |
| 38 | A move out of a busy array is rejected | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 39 | The removal of an item in another space is rejected | Gone | [`valid-edit-is-rejected`](../lab/bugs/valid-edit-is-rejected.test.js) |
| 40 | An entity's delete is too large a search | Gone. The half about 256 MiB of items was not played | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 41 | An HTTP edit to moved items is `invalid` | Gone if held. Otherwise told, as `parted` | [`valid-edit-is-rejected`](../lab/bugs/valid-edit-is-rejected.test.js) |
| 42 | A lost cursor rejects a bystander's edit | Gone | [`valid-edit-is-rejected`](../lab/bugs/valid-edit-is-rejected.test.js) |
| 43 | Parents that came by different ways | Gone | [`ALateEditMayLinkTwoRecordsThatMovedByDifferentWays`](../internal/shard/routing/parents_test.go) |
| 44 | An endless chain of merges | Gone | [`RacingWritesNeverFillARecord`](../internal/shard/decide/quota_test.go) |
| 45 | A move is refused for a derived id | Gone | [`AJobMovesThoughItsPhotoHasTheKeyAndFirstJobOfOneThere`](../internal/edge/api/move_shapes_test.go) |
| 46 | A create is rejected after three restores | Gone | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 47 | A forbidden retry is hidden | Told. It shows, and is then rejected and kept, since its own create was never applied | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 48 | An edit on a rejected create is hidden | Told. It is rejected and kept, so it is right not to show it | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 49 | A create shows on a lost record across a partition | Gone, after a fix | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 50 | A resent create is hidden | Gone | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 51 | A pending edit to a lost record is hidden | Gone | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 52 | A restore while the storage takes no write | Gone | [sends first the edit that it keeps](../js/client/test/full.test.ts) |
| 53 | A browser over its quota lacks applied edits | [A limit](bugs/discarded-edits-are-hidden-until-a-sync.md) | [their download has not fitted](../js/client/test/storage/damage.test.ts) |
| 54 | Firefox loses a file | **Open** | [of an edit takes no other row with it](../js/client/test/engines/engines.test.ts) |
| 55 | A stopped page blocks WebKit | **Open** | [a page that stops holds up no other](../js/client/test/engines/engines.test.ts) |
| 56 | An array outgrows a rule | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 57 | Erasures starve edits during a copy | [A limit](bugs/erasures-starve-edits-during-a-copy.md) | [`ANewErasureIsRefusedWhileACopyOfAnyShardIsOutpaced`](../internal/services/erasure/paced_test.go) |
| 58 | Two nodes of three wait | [A limit](two-of-three.md) | [`TwoNodesOfThreeServeAlthoughOneHadLostItsVote`](../lab/sim/known_test.go) |
| 59 | A refusal waits for a voter | Taken for open, and [later found to be gone](bugs/refusal-waits-for-a-voter.md) | [`AnInvalidCommandIsRefusedWhileAVoterIsSilent`](../internal/node/cutoff_test.go) |
| 60 | A retry is hidden after a restore and two moves | Gone | [such a retry shows before it has been applied](../js/client/test/moves.test.ts) |
| 61 | An upgrade before the verdict doubles an item | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 62 | A create below a returned parent conflicts with its author | Told, by a kept rejection | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 63 | An HTTP writer conflicts with itself | Gone | [`AWriterHasNoConflictWithItsOwnWriteAtAnotherVersion`](../internal/edge/api/own_writes_test.go) |
| 64 | A change and a delete miss a move | Gone | [`ADeleteThatMissesAMoveIsAConflictThoughItsEditHasChangedTheItem`](../internal/edge/api/own_writes_test.go) |
| 65 | An item's loser is forgotten | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 66 | A correction conflicts with a bystander | Gone | [`corrected-edit-conflicts-with-a-bystander`](../lab/bugs/corrected-edit-conflicts-with-a-bystander.test.js) |
| 67 | A held word is a conflict after a move | Gone | [Records](../lab/bugs/late-edits-to-records.test.js) |
| 68 | A conflict names a hidden collection | Gone. One over their order names the record that holds the items | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 69 | A mover is named as the loser | Gone | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 70 | A delete hides a write below a restored record | Gone | [a covered write below such a record](../js/client/test/covered.test.ts) |
| 71 | A delete conflicts with writes that were seen | Gone | [nor is it if a colleague has deleted](../js/client/test/covered.test.ts) |
| 72 | A Go form conflicts after a relaunch | Told, by a conflict. Plain values cannot say what was seen | [`AFormFromAnEarlierLaunchCannotProveWhatItHadSeen`](../client/forms_test.go) |
| 73 | A change conflicts with writes to other items | Gone in a retelling. The seed cannot be replayed | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 74 | An edit ended on another record with its id | Presumed gone, since the run was not kept | [`EachOpCountsOnceOnTheRecordThatItsAuthorMeant`](../internal/ops/backup/laws_test.go) |
| 75 | A busy space's stream stalls | Gone in a retelling, without overload | [Items](../lab/bugs/late-edits-to-items.test.js) |
| 76 | The second audit overlooks a second old copy | Gone, after [a fix](bugs/audit-overlooks-a-second-old-copy.md) | [a second old copy may lack a forgotten edit](../lab/audit/second/probes/checker.test.js) |
| 77 | The check of clashes excuses a misplaced item | Gone, after a fix | [`check.mjs`](../lab/promises/clashes/check.mjs) no longer has that excuse |
| 78 | The long test of agreement passes its limit | Gone with that test, since the SDK no longer merges | None |
| 79 | Two failures in long runs | **Open** for P17. The unreported conflict of P12 was never reproduced, and [a similar one](../docs/known-issues.md) was found in the new core | `make bench-contain`, `make faults` |

## What the predictions got wrong

- **59 was to be gone,** since only the leader decides. But a bug in installing a result, or in compiling a catalog, still fails on every replica. Nor is it a limit: [two other designs](bugs/refusal-waits-for-a-voter.md) would avoid it.
- **36 and 68 were to be gone** because an item would be a record. It is part of its holder's value, so that record's history has it, and a conflict over the order has no item to name. 37 needed a fix of its own for the same reason.
- **47 was to be gone.** The retry now shows, but it names a create that the app has dismissed, so it is rejected where release 0.1 applied it. The app must retry the create too, or write the values again.
- **13 and half of 33 were called inherent.** An upload now notes its subject even for an admin. Founding takes a permit, which closes the case of empty disks. It does nothing for old copies, which were founded already.
- **54 and 55 were called inherent, and nothing proves that.** A store could open with an unreadable row set aside, and nobody has tried a shared worker in WebKit. So both stay among the known issues.
- **18 needs its own fix, as predicted.** A word that is cut and typed again leaves the text equal to the base of the retry, so the merge sees nothing to doubt. We made `checkRetry` run then too, and take the words that the writer has since claimed for added ones. That still gave no conflict, so we took it out.
  The fix leaves the retyped words out of the retry's base and value, so that the merge sees two additions in one place. A word that is moved in one save leaves no trace at all, so the book notes it.

## The 169 older bugs

The review of `343d60c` left 195 reproductions. We ran 194, and left out `collector-forgets-absent-device`, which dials a port that it does not own. [`AnAbsentDeviceKeepsTheFilesOfItsDay`](../internal/edge/files/collect_test.go) tells its story.
Of those, 168 passed, 4 failed and 22 could not do their steps. **Three were regressions, and only one of those had been reported as a failure.**

| Regression | Cause and fix | Test |
|---|---|---|
| `trims-restart-a-download`: a download of 111 MB had no records after 130 s and 266 MB | A large space was folded every 16 MiB, which is all of the log that it keeps. So each fold trimmed past every download. Folds now come every half log, and a download keeps ahead of three quarters. It then ended in 27 s. Spaces of over 32 MiB are folded up to twice as often, whose cost we did not measure. A storm puts folds off, so a download may still go round again during one | [`UpkeepFoldsOftenEnoughForADownloadToKeepAheadOfItsTrims`](../internal/shard/machine/trimming_test.go) |
| `long-chain-breaks-crewmates-conflicts`: a request that made 8,000 nested folders got 503 | Each op walked all its ancestors. An edit now remembers those that are in sight, and the script takes 2 s. Each edit still walks once, and again after it changes an ancestor | [`long-chain`](../lab/bugs/long-chain.test.js) |
| `rejected-late-edit-claims-an-id`: a writer of the old space took over a photo of the new one, and could then read it | The script had stopped early, at `id_taken` in place of `forbidden`. With that code changed it showed the bug. It no longer did once a rejected child's id was freed, which was done for another symptom. [A part of it remained](bugs/unborn-seat-takes-an-id.md) | [Records](../lab/bugs/late-edits-to-records.test.js) |

| The others that did not pass | Why | What tells the story now |
|---|---|---|
| `late-edit-claims-ids` | It has the cause of the last regression | The same test |
| `erase-takes-another-record`, `erasure-drops-late-edit-to-namesake` | An id is never used again | [`AnIDNeverPassesToAnotherRecord`](../internal/shard/routing/follow_test.go) |
| `applied-but-half-rejected`, `forwarded-edit-applied-again` | Such an edit is `parted` | [`AnEditWhoseRecordsHavePartedIsRetriedInParts`](../internal/shard/routing/follow_test.go) |
| `on-top-of-rejected`, `rejected-item-appears` | A write to a deleted record is no longer rejected | Lines 17, 21 and 27 |
| `history-repeats-conflict`, `erasure-of-skipped-space-misses-child`, `erasure-in-skipped-space` | A rejected edit is no conflict, and a skipped space has no pointer | [Records](../lab/bugs/late-edits-to-records.test.js) |
| `expiry-purges-items-of-new-parent` | Such a job [does not expire](../docs/reference/limits.md#what-expires) | [`AnEntryDoesNotExpireWithANamesakeOfItsParent`](../internal/services/expiry/expiry_test.go) |
| `forged-ticket-voids-a-retry`, `marks-freeze-a-move`, `move-freezes-space-for-ever`, `reapply-crashes-node` | The old protocol | [`forged_test.go`](../internal/shard/routing/forged_test.go) |
| `held-edit-number-overflows` | The old protocol | [`NoEditGetsANumberThatCannotBeReadBack`](../internal/shard/decide/verdicts_test.go) |
| `rejected-edit-fills-memory` | The old protocol | [`ARejectionWithNoRoomIsListedWithoutItsContent`](../internal/shard/decide/quota_test.go), which does not measure memory |
| `erasure-never-ends` | The old protocol | [`AChildWhoseIDIsNotTextHoldsUpNoErasure`](../internal/edge/api/erase_edges_test.go) |
| `colleague-dismisses-rejected-edit` | The old SDK's internals | [only under the device's subject](../js/client/test/sync.test.ts) |
| `salvage-runs-planted-edit` | The old SDK's internals | [takes no row that somebody typed](../js/client/test/storage/damage.test.ts) |
| `quarantine-stops-redaction` | The old internals | [`AnErasureIsFinishedInASpaceThatWasQuarantined`](../internal/edge/api/erase_edges_test.go) |
| `applied-counter-underflows` | The old internals | [`TheCountOfAppliedEditsNeverUnderflows`](../internal/edge/gateway/metrics_test.go) |
| `prepared-excerpt-is-stale` | The old internals | [`RulesJudgeTheMergedResult`](../internal/shard/routing/held_test.go) |

**A pass can mean nothing.** `small-edits-make-gigabytes-of-conflicts` and `late-edits-swell-an-erasure` passed because the server refused their protocol, and so may others that write raw frames, such as `reapply-panics-in-the-handler` and `erased-hashes-block-downloads`.
`forged_test.go` retells the first and the third. The two about thousands of files in a late edit to an erased record are retold by [`EditsToAnErasedRecordWriteOnly...`](../internal/shard/decide/quota_test.go) and [`TheFilesThatLateEditsInvent...`](../internal/edge/files/late_test.go), which count bytes. The second core had neither bug.
