# The tests of moves and restores whose expectations changed

The black-box tests of moves, backups and restores run on the second core unchanged, but for these. [Addresses, seats and moves](seats.md) and [Edits that return after a restore](returning-edits.md) have the reasons at length.

## Changed by the design

| Test | Before | Now | Why |
|---|---|---|---|
| `Moves/a verdict names the part...`, `ADeviceKeepsThePartOfAnEdit...` | `partly_applied` | `parted`, with nothing applied, and a retry sends the parts | An edit stays atomic |
| `Moves/late edits after...` | One edit wrote a record that had moved and one that had not | They are two edits | The same |
| `Moves/a late edit reaches only what has moved` | Every attempt was `forbidden` | The test checks that no other record changes. A child may be given to another record that has left the same space. An id that is free where the parent now is may be used. A child of the new space is not known by its id in the old one | An id means an address, and each record is judged by its own pointer |
| `Moves/a record takes all with it` | Cy restored a photo with no cursor | He reads first | A program that has seen nothing conflicts with the delete |
| `Moves/access` | A writer whom the space had not met before the move got `record_missing` | It is applied, unless the move cut writers off | The cut-off replaces meeting |
| `Moves/refusals...` | 4.5 MB was `too_large` | `AFamilyThatIsTooLarge...` needs 64 MiB | Nothing is renumbered |
| `EditsAreForwardedOnlyForTheRetention` | `record_missing`, and no `movedTo` | `forbidden`, and `movedTo` stays | A pointer is for ever |
| `AMoveLeavesTheItemsOfTheNewSpaceTheirIDs` | An item of a deleted record stopped a move | Only one on show does | If it is restored, both show under longer ids, and neither is mistaken for the other |
| `ALateEditLeavesTheItems...` | `forbidden` | `parted` | The edit would write to a record of each space |
| `ALateEditToAnItemShowsNothing...` and `ARejectedLateEditToAnItemLeavesNothing...`, now `ALateEditFindsAnItemByItsID...` | `record_missing` or `partly_applied` for an edit to two spaces | `parted` | An edit stays atomic |
| `AnEditToAnItemOfADeletedRecordIsAConflict`, now `ALateEditToAnItemOfADeletedRecordIsKept` | A conflict showed the rejected edit | The rejections do | A rejected op has no effect |
| The known bugs `AValueThatIsSentBackToAMovedRecord...` and `AJobMovesThoughItsPhoto...` | They failed | They pass | An edit is lowered where its record is, and an item takes a new id with its new holder |
| `APendingEditFollowsItsRecord` | The device withheld the new copy | It shows it at once, with the pending edit | The newest copy shows |
| `APendingChildLeavesWithItsParent` | The child left the old space with its parent | It leaves with its verdict, if the device does not follow the new space | A device keeps no note of departures. This is a small loss |
| `APendingEditShowsInItsNewSpaceAsItWillBeApplied`, now `AFigureWhoseBaseWasAmended...` | The typed figure replaced the sum | It adds its difference, and a conflict offers the figure | A doubt about a sum is a conflict |
| `ARejectedEditIsLeftOut...`, `ARejectedItemLeaves...` | The first edit met a delete | It is `parted`. A plain array shows as written until its verdict | A delete rejects no device's edit, and a device merges nothing |
| `DevicesThatAreAheadOfTheBackup` | An edit to a lost record was rejected | The create returns, and the edit is applied | Lost edits return unasked |
| `ADeviceGoesBackToACopyThatHoldsALostEdit` | The copy's edit was `overtaken` | It has its receipt | The same |
| `ACreateChangesNoRecordThatAnUnsafeRecoveryHasBroughtBack`, now `ACreateDoesNotSilentlyReplace...` | The create was rejected | The two are one record, with a conflict | Nothing compares positions to tell which record was meant |
| `AClusterThatHasLostHalfOfAMoveCanBeBackedUp`, `AMoveBelowALostPositionIsNotMissed`, now `AJobIsInOneSpace...` | The record stayed doubled or lost | It is in one space | [The repair](half-lost-moves.md) |

## Removed with what they tested

- **A second record with the id of one that has left.** That is now `id_taken`, which `TheIDOfARecordThatHasLeftIsNotFree` checks. This covers the client's `namesake_test.go`, `AWriteWhoseCursorIsOlderThanTheLog...`, `AnHTTPWriteWithALostCursor...` and the known bug `AWriteWithABarePosition...`.
  `APendingEditAndItsNewChildFollowTheirRecord...` keeps the case of two spaces with one id.
- **Edits in parts, withheld copies, and edits that wait in a space for their record:** `ThePartOfAnEditThatStaysAtHome...`, `AnEditThatHasBeenShownStays...`, `ARecordThatOvertakesAnEdit...` and `ANewChildStaysOnAnOldCopy...`.
- **The client's `restore_test.go` and `purge_test.go`.** They feed the first protocol's frames to the client, and assert identities, successors and restore points. `returning_test.go` and the random game assert what a user sees instead.
- **The client's `moved_item_test.go`.** A late change no longer follows an item to another record: see [the stories about items](changed-item-stories.md).

`AnItemThatHasANamesakeKeepsItsIDAgainstAnotherSpace` has not been ported. It needs an import to give two items one id, which the second core does not do in the same way.

## A second reading

A model that wrote neither the core nor these changes read each row against the design's list of what users see change. It did not run these tests again.

No row loses work in silence: each edit that no longer applies is a kept rejection, and each doubt is a conflict. Two rows need an operator's attention:

- **`Moves/access` is more open than before.** A writer of the old space can reach a moved record unless the move cut writers off, even if she had never written there.
- **`APendingChildLeavesWithItsParent`** shows a child in its old space until its verdict, which is a known issue.

A conflict now leaves with its record, so a loser who does not follow the new space is not told. [The SDK's list](changed-sdk-tests.md) has that.

## Tests that failed now and then

For a while the short game of `lab/checks/lifecycle` let one contractor's lost ops pass, and two tests let an erasure's answer leave out spaces. [The bugs are mended](ids-taken-for-addresses.md), and all three are strict again.
These two changes came with that.

| Test | Before | Now | Why |
|---|---|---|---|
| The game's dispatcher | Any refusal of a move but `id_taken` was a finding | Nor is a 404, if the game's own move of that job was answered after the read began that showed it | A contractor's sync could show a job just before the dispatcher moved it. The refusal was then right. It failed 3 of 20 short games on a busy machine, and the story of seed 25303 showed the race |
| `OnlyASubjectsFirstReadOfASpaceChangesIt` | A read of an empty space wrote nothing | It has the space meet the subject. A second read writes nothing, and the space is not listed | She would otherwise be cut off |

### Second reading

The dispatcher's rule was too loose. It also excused a 404 if the overlapping move had brought the job *into* that space, where it must be found. Now that move must have taken it elsewhere.
The test of a first read is as strict as it was. `lab/upgrade/travels.test.mjs` is stricter: it wants an erasure both in the answer and in all four logs, and no conflict over a sum after the end of a push.

## An applied edit that was listed as refused

The short game once found a Go device that listed an op as `rule_refused` although it counted. That run kept no story, but this one gives the same symptom. A backup has an edit as held. It is then refused and retried, and the retry is refused too. After the restore, other rules release the first edit. The device had forgotten that one, so it did not mark the retry. Both clients now look up their rejected ops in the records when the log has such an edit. They also do so at a rejection: the new rule below at once found, in seeds 25621 and 25721, a retry that was rejected after an admin had applied its first edit.

| The game's judge, before | Now | Why |
|---|---|---|
| A listed op may count only if an admin applied it | Or if it is older than a restored backup, and a rule could have held it | Its author was told that it was refused, and may have typed it again. So it stays listed, as `reapplied`, just as after an admin |
| The mark was not read | A listed op that counts must have it, if the device shows its record | That is the bug, and an admin's edits had it too |
| A Go device's listed edit with no code was not judged | It is | An applied edit has no code there |

### Second reading

A model that wrote none of these rules read their diff. The last two are stricter, and the short game now spoils its ending for them. The first was too loose.
It excused an edit that had been rejected for good long before the backup, and one whose record had its first risky op only afterwards. A restore that applied such an edit would have passed, if it marked it.
Now the record must have had a risky op by the end of the backup. Nor is an edit excused if its author knew of its rejection before that round, and had not retried it by the backup's end.

## A retry of an edit that is held

`lab/checks/lifecycle` began to report "a rejected op counts": in 1 of 10 games with one restore, and in about a third of 80 with two.
All 62 such findings had one story. The server told a device that its edit was held after the restore, and the user retried it. The retry was rejected, and the held edit was later released.
That had been rare until the server began to [hold a returning edit that a rule refuses](bugs/rule-refuses-an-edit-that-returns-early.md).

P3 allows a held edit to be released, and the user wanted it applied. The judge took only `rule_undecided` for a hold, and its users do not retry those while they work.
We could have stopped them from retrying any held edit, but the game would then no longer check that such an op counts once.

So the ledger now notes each op whose author retried it while her device listed it as held. Such an op may count although its retry was rejected.
It must still count only once, and a device that shows its record must still mark the rejected edit as applied.
