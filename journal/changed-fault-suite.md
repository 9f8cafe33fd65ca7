# Changed expectations in the fault suite, the simulator and the node's tests

| Where | Before | Now | Why |
|---|---|---|---|
| Merges and conflicts | Equal to the reference translator's | Held to [the judge](judging-the-fault-suite.md) | The reference restated the old specification. Its tests, and the two that compared it with the fold, went with it |
| A device's edit in the log | Equal in its names and values | Equal byte for byte, but for homes, parents and the leader's doubt on a create | The log has edits as they were written |
| The server's conflicts | The histories of four records | The listing of every record | It is cheaper and covers more |
| An edit to a deleted record | Rejected | A device's is applied, with a conflict | The design |
| An edit over two spaces | Partly applied | `parted`, which the simulator's steps now assert | The design |
| A moved record on a device | It could be withheld, and blind edits could show or not | Exactly the newest copy, with every applied edit | Nothing is withheld now |
| A pending sum or set, after a move or a download | Compared | Not compared until its verdict | The device shows an earlier true value, and the checker does not know which |
| A value that a device leaves out of an edit to a record which it does not show | Excused for children | Excused for jobs too | A device now compares with a deleted record's values |
| A move that fails as `id_taken` | Failed the run | The record stays | An id is taken in a space for ever. That a rejected create can take one is a known issue |
| Planted: `informed-author-saw-all`, `skip-keeps-cursor`, `pinned-twice`, `lost-pin-ignored`, `no-trail`, `delivery-not-awaited` | Planted | Replaced by bugs in seats, receipts, parcels, deletes and repairs | Their code is gone |
| Planted: `no-freeze` | Caught as P2 | Caught as P16 | The log now shows the freeze |
| Six tests in `internal/node` of a command on which every replica panics | It was refused | They have no counterpart there. `TestWorkThatFailsOrPanicsLeavesNothingAndHarmsNoOther` and `TestAPanicInAHandlerFailsOneCall` cover a panic at the leader | Replicas run no logic, and the shard's machine no longer refuses commands |

## A second reading

A model that wrote neither the core nor these changes read the rows, and checked that each deleted test of the suite and of `internal/node` is accounted for. It did not read `lab/history` line by line, or run the suite.

The rows follow from the design. One is looser than it must be: a pending sum after a move or a download is not compared at all, so this suite would miss an addition that shows twice.
The promise check and [the Go client's roaming test](changed-go-client-tests.md) would catch that.

A rejected create of a child no longer takes an id for ever. The suite still accepts any `id_taken` for a move, so only the tests in `internal/shard/routing` guard that.

## A second reading

Another model, which wrote none of these changes, asked whether each could let a silent loss, a change on the wrong record or a double pass. Three rules were looser, and two of them could.

| Rule | Verdict | The planted fault |
|---|---|---|
| A pending sum is not compared | It let a difference show twice, which is the very fault that the device's doubt is there to prevent. A read now fails if it shows the copy's figure plus a difference that the copy has. Other wrong figures, and sets, still pass until the verdict | A device that never doubts. One run with moves caught it, as P2 |
| A value is left out of an edit to a record that is not on show | It let a device drop all of such an edit. The dice repeat a number once in a million draws, so a device may now leave out only one. Other types are still excused, since they repeat | A device that drops its writes to deleted records. A run caught it in 8 s |
| A move may fail as `id_taken` | It stands. The record and its edits are still checked where they are, so it could hide only a needless refusal | None |

The reader also changed one rule, which nobody else has checked. A run failed on an edit that deleted a job and restored it, since the checker wanted conflicts over work that was never out of sight.
It now judges the last delete that outlasts its edit, by the same rule.

Runs with moves failed too, since the checker did not know notices. It now accepts an entry that has only those, and a device's conflict that a notice in the log names for its user.
It neither requires a notice nor compares its values. Nobody else has checked this change either.

A third model read the second reader's own two changes. A delete that its edit undoes hides nothing, so that rule is sound. A notice is accepted only if the log has it for that author and those positions, so no false conflict passes.
But this checker does not require a notice, and so it cannot find a loser who is untold after a move. The check of ordinary use does that.

## The short run on a busy machine

With six side by side, 11 of 12 runs of `TestShortRun`'s configuration failed. A slow machine gives devices long backlogs, so more creates lie on top of edits that are later rejected. Two causes were the product's:

| Runs | Symptom | Cause and fix |
|---|---|---|
| 10 | A device's second create conflicted with its own earlier edit | An exception with the zero cursor was taken to mean that nothing was on show, but a write inherits one from any pending write to a record that the device lacked. A write that has a base has now seen its writer's edits |
| 2 | A status was overwritten in silence | Its author had typed it again over her pending create, so it was sent as a fill. That create was rejected, and a fill had no claim. A fill that is no default, null or pin now has one. To ask the lenses which defaults a create would fill in failed, since an amendment then gave a follower other claims than the leader's |

Three rules of the checker changed.

| Runs | Before | Now | Why |
|---|---|---|---|
| 2 | A device's create had seen whatever its cursor had reached | It has seen nothing if it gives no base, although its record exists and has never been deleted | A pending delete, later rejected, had hidden the record. The leader notes this in the logged op, but the judge reads the device's bytes. It works the fact out for itself, and now requires a conflict for each colleague's value that such a create replaces |
| 1 | A rejected edit with no verdict showed whole or not at all | It may also lack exactly those ops whose records have had a later edit by its author | [The device's specification](../spec/device.md#7-showing-pending-edits) takes an op off the show at that moment |
| 0 | A first create's fill of null needed a conflict if it was replaced unseen | It needs none | Its author left the field empty, as it was on show. This was found by reading, and three histories had one such fill in all |

The kept histories of the first two rows failed before these changes, and those violations are gone after them.

A fourth rule changed after 2 of the next 24 runs had failed on it. Only a write to a sum could be in doubt. Now a write to a merged text can too, if its author has had an edit to the record rejected, and its base has a word that the record lacks.
In one run "ls-1, 84320, 53.5" was typed over a rejected text and became "ls-1 84320 53.5", so the server was right to tell its author. A test shows that the same conflict is still refused without the rejection.

Later runs found a third bug in the product. An address is split into parts, and its postcode is split again. If the postcode filled only one of its own parts, that did not count as a part of the address.
So a conflict lacked the postcode, or its author was not told at all. The first fix looked for a clash in the finer parts, and mended only the former: 29 of 4,000 short random histories of that tree still failed the judge. Now the parts of a part are parts, and none does.

A fifth rule changed after one more run. An op that only gave a position to a missing entry of a list had to be rejected. Now it must be skipped, as [the specification](../spec/server.md#21-verdicts) says.

So did a sixth. Somebody knowingly replaced the status "other" with a text that the enum lacks, whose fallback is also "other", and the judge took the first value to be still there. It now ends if an author who had seen it replaces it, and the enum shows only a fallback.

## A second reading of those six rules

A model that wrote none of them read each, and gave each a test with a planted error, in [the judge](../lab/judge/step_test.go) or [the checker](../lab/history). Four were looser than their causes called for, and are now tighter.

| Rule | As strict as before? | Now |
|---|---|---|
| 1. A create with no base has seen nothing | No. It asked for no cause, so a device that dropped its bases passed, with needless conflicts | Its author must have had a delete of the record or its parent rejected, or the parent must have been deleted |
| 2. A rejected edit may lack its passed ops | No. It accepted the op both on and off the show | The op must be off. So must an applied op that the copy holds, which also replaces the rule against a doubled sum |
| 3. A fill of null needs no conflict | No. It also excused a null that was typed again over a rejected create | Only a null that its author never chose is excused |
| 4. A text can be in doubt | No. Any rejected edit to the record would do, even a later one or one to another field, and a colleague could have removed the word | An earlier rejected op must have written the missing word to that field |
| 5. A position for a missing entry is skipped | Yes. But the judge is shown no skipped op, so a leader could always have skipped a write that was later replaced | Any other skip fails |
| 6. An enum's fallback ends a value | Yes. It ends only a value that the writer had seen and replaced | Unchanged |

## New seeds

Of the first 11 long runs on new seeds, 9 failed. Not each of those was traced, since the kept sums and sets, which have since gone, seemed to be behind several. These causes were found there and in the independent check's histories.

| Seeds | Symptom | Cause | Whose |
|---|---|---|---|
| 23203 | An edit conflicted with its author's own | The first cause under "The short run on a busy machine". The run was made three minutes before that fix. Its story is now a test, which fails without the fix | The product's |
| 2, 26100 | A sum was off in its last digits | Kilos did not convert back to exactly the stored grams. The resolver took that for a remainder, and added the difference in the other unit | The product's |
| 23204, one read | A new entry showed another record's value | The Go client compared addresses only if it had a copy, so two pending records with one id showed as one. The checker had an excuse for a part of that, which has gone | The product's |
| 26202 | A new entry stayed behind when its job moved | The Go client went by the entry's first create alone, which had been made while the job was elsewhere | The product's |
| 26500 | A new entry lost its position after a relaunch | The Go client left an op from before the entry's create in the space that the job had left | The product's |
| 26702 | A rejected write covered later values until its verdict | A record listed only eight of the earlier launches that an op names, and this was the tenth. It now [lists them all](what-a-copy-holds.md#rejected-ops-of-earlier-launches) | The product's |
| 26801 | A new entry stayed behind on the server when its job moved | Its author lacked the job, and so gave the wrong home. The leader looked for a freeze by the address, and made the link by the id. It now goes by the id for both | The product's |
| 23204, five reads | A device seemed to hide its own write | The checker tried only ten undecided edits both on and off the show. Taking off the ops that the copy had passed explained all five | The checker's |
| 26205 | A job showed in no space | The device had followed it through a second space, and rightly hid its old copy in the first | The checker's |
| 26206 | A program's edit was `record_missing` | It named an entry that reached its space only 14 s later. The checker had looked at the whole run | The checker's |

The reports of 23204 misled two readers. They named a field that differed from the first view tried, although another view had only `steps` wrong. A report now uses the nearest view.

The last two rows changed rules. A program's id now means only what had been in its space by then, which also forbids applying such an edit.
An old copy had to show again once a newer one had left. Now it must stay hidden if the device had read the newer space during the record's stay. It may be hidden if the device could have heard of that stay, from the log or from a verdict, and must show otherwise.
Writing that rule found one more bug in the Go client: an old copy that arrived after the newer had left did show.

**The device that did not finish syncing** was an SDK device in the promise check, and its record is gone. Its cases were played 992 times while two of three nodes were killed 32 times, and none hung.
With [the bug of the empty space](growing-protocol.md#what-went-wrong) put back, none of 1,029 hung either. So that guess is still unproved, and no disk was filled.

### Second reading

A model that wrote neither read the rules of seeds 26205 and 26206, and changed nothing. Each forbids something that had passed, and has a test with a planted error.
A missing record is excused only if it has had a later stay in another space, and the device has read that far or has a verdict from there.

### Third reading

Another model that wrote none of them read the code of these rules.

| Rule | Verdict |
|---|---|
| An old copy may stay hidden after a newer one has left | It follows [the specification](../spec/device.md#7-showing-pending-edits). It excuses only an empty read of one record that has really left the space since, so it can hide no wrong value and no loss. But it also excused a device that had been put back to a copy from before the edit, and so could not know its verdict. That now fails, and the part about verdicts has a test |
| A program's id means only what had reached its space | It is sound, and forbids as much as it allows. It compares positions of two spaces, which is right here because they rise along a record's life |
| The tighter forms of the six rules above | Each accepts less than before |

One gap is left. A history does not say whether a device followed a log or downloaded the space. So a device that never read the newer space during the stay may show the old copy or hide it.

## A word that is written again in a member of a set

Seed 26710 failed as P12, by the judge's mistake. An owner is a text that a later version wraps into a set. Somebody read "done open ls-1" and replaced it with "73398,ask Sam,open,78372", and later replaced that with no cursor.
The judge cuts every value into words, and took "open" to be still the first author's, as it would be in a merged text. But a member is replaced whole, so the second author had overwritten only their own value.

Such a word now passes to the author who had seen it and wrote it again in a new member. It is still watched. The test shows that a third person who overwrites it unseen needs a conflict, and that it does not pass to an author who had not seen it.
The kept history now passes. Nobody else has checked this change.
