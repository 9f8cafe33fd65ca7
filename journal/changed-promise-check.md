# The promise check's expectations that changed

[The promise check](../lab/promises/README.md) was written for release 0.1. A tester who had not written the second core moved it to that, after [a first look](promises-on-the-second-core.md) had sorted its violations.
The same tester made the fixes below, so nobody else has checked those.

## What changed

| Part | Before | Now | Why |
|---|---|---|---|
| Main run | An edit over two spaces is `applied` or `partly_applied` | It is `parted`, kept whole, and has no effect. After a retry, or an admin's reapply once the job is back, each sum is exact and there is no conflict | A transaction is no longer partly applied |
| Main run, clashes, restores | A device's edit to a deleted record may be `record_deleted` | That code from a device is a violation. The edit is applied, and the server and both devices must list a `delete` conflict | It is applied out of sight |
| Main run | An HTTP edit that a delete stopped is also a conflict | It is only rejected and kept | A rejected op has no effect |
| Main run, story D15 | A delete causes the rejection that is then repeated | A rule does. The story also keeps the lost side of a delete | As above |
| Main run, restores | Every read shows merged parts and text | A device may show exactly the address or text that it wrote, until a sync that began after the write. Nothing else is excused | A merge of text or parts may wait for the verdict |
| Main run | A plain value never hides a later one | A device's own last write may, until its verdict | Pending writes lie on top of the newest copy |
| Main run | No child shows without its parent | A device's own may, until its verdict, if the parent has moved | **This excuses a known issue,** which `docs/moves.md` states as a limit |
| Main run | A wrong final read could pass for the repeat of an earlier one | It is always P1. A missing edit of the reader's own is always P6 | Stricter |
| Main run | A device's sum has every addition whose author's later edits it shows | While it has an unsynced addition of its own, only those of its last sync. But no device's sum may ever fall, which is new | A copy that came whole may hold the pending addition |
| Main run | A restored backup has what was erased later | It must not | Erasures outlive a restore |
| Clashes | A sum that is right has no conflict | One is allowed if it offers exactly the figure that was typed on top of its author's rejected or held edit. Story D95 requires it | A correction cannot be told from a subtraction |
| Clashes | A late change follows its item to another job | It may wait in a conflict that has its value, if the item had been moved unseen. Story D44 keeps it | It is a conflict |
| Clashes | A device's change to a removed item may be rejected | It may not | Stricter |
| Restores, stories, drills | Lost edits wait for `resend()`, and the Go client's may be lost | Both clients' must return unasked. The old assertion stands for `--set-aside` | They return unasked |
| Restores | Every unseen overwrite is a conflict | Not if a restore lost the winner, and somebody who had seen that has replaced it | Newer values stand, and no conflict of the lost history survives. Its loser may never have heard of it |
| Restores | A namesake takes the id of a job that has moved | It is `id_taken`. If a restore has undone the move, the two creates are one record, and values that collide must be a conflict | An id is taken for ever |
| Restores | No create ends on the other side of a partition | The create of a record that was on show may, since it is an update | The check was wrong |
| Story D50 | A late child with the id of the new space's own is `forbidden` | It is `id_taken` | An id belongs to one address |
| Story D50 | A writer who first used the old space after the move is not forwarded | The same, but the edit is `forbidden`, and is kept in the new space. `cutOff` is checked too | For a time only `cutOff` stopped that writer. [That was undone](seats.md#cutting-off-writers) |

`load.mjs` speaks protocol 8. The main run's `--tamper` has two more planted faults, for the rules on hidden work and on children without parents. The list of promises has gained D92 to D95.

## A check of the whole lifecycle

The run of restores has no erasures, rules or cut-offs. The Go test `TestEachOpCountsOnceOnTheRecordThatItsAuthorMeant` lacks cut-offs, erasure, tokens and the SDK, and excuses any rejection. So [a new check](../lab/checks/lifecycle) plays all of them.
Random amounts would need a search to say which op was lost. Powers of two would make a double look like the next op. So the nth op on a record adds 3 to the power n, and each digit is a count.

## What the runs found

| Symptom | Cause | Outcome |
|---|---|---|
| A colleague's child shows without its erased parent | A space that the job had left announced the erasure first, and listed only the children that it had known. The device dropped the job from every space | Fixed in both clients |
| A restored job reads as being in two spaces | The repair thawed an unfinished move before it decided it, and reads wait only for a frozen record | Fixed: it thaws last |
| An acknowledged addition is lost after a restore | Its edit had also changed a record that was erased later. The edit was rejected whole when it returned, and the SDK then blanked all its ops | Fixed: the erased op is skipped |
| A device on brief links never finishes syncing | Each connection had its late edits carried again, which outlasted the connection. All three nodes were doing that, 100 s after the last fault | Fixed: a node holds unheard outcomes for a minute, unless one is held by a rule |
| A job's values are replaced in silence | After a restore, a device's second create of an id met its first, and counted as having seen it | Fixed |
| A sum reads 96, and not 88 | It still followed a formula, so the base of the first edit to return stood for its value. That base held a lost edit | Fixed |
| A create takes a record across a partition | A birth was compared with a cursor of another epoch | Fixed |
| A device's acknowledged edit is hidden, or its sum reads null | An earlier late edit still lacked its verdict, and lay on top | Fixed in both clients |
| An edit of one op is `parted` at every retry | Its record's create had been rejected, and the parent had moved | Fixed |

The others are among [the known issues](../docs/known-issues.md).

Five of these nine need a restore. The core no longer compares positions to tell records apart, but three places still took a cursor or a base from a lost history at its word.

The first guess at the child without its parent was that the erasure had the wrong home for a child that a late edit had created. The record showed otherwise: the children that stayed were just those missing from one old space's list.
For the sync that never ended, we also thought of answering a push in slices, and of shrinking pushes on the device. The first cannot divide a run, and the second gives up the resumption of uploads. Neither was built.

## A second reading

A model that wrote neither the core nor these changes read each row, and the differences in the three checkers. It played the doubtful rows on real nodes, and made the main run twice with seed 27101. **Both runs failed,** on views that were wrong for a moment. Their final states were right.

Most rows follow from the design, or are stricter. Three hid something that a technician would call a bug, and each is now [a known issue](../docs/known-issues.md).

| Row | What was found |
|---|---|
| A device's own child may show without its parent | The plain case is fixed in both clients, so the excuse has been removed. The second run then found one that the excuse would have hidden, for half a second. Its six other lone children were colleagues', below a job whose children were being erased |
| A sum with a pending addition has only the additions of the last sync | As a rule that is sound, but the SDK does not meet it. If its user adds again while a sync is under way and the job moves, the old figure outlasts that sync. Each run had one short sum, and the second was traced: 111 for 120 |
| A loser in a lost history may go untold | Ana writes "unsafe" and goes offline. Bo overwrites that unseen, Cy replaces his value, and a restore loses all three. In four of the six orders of their return, Ana is never told. Without the restore she would be |

The last follows from two rules of the design: no conflict of a lost history survives, and a late op gives way in silence to one whose cursor had reached it. So the run of restores keeps its excuse, and [a test](../js/client/test/lost-history.test.ts) has the strict expectation.

Who may follow a moved record was not part of this reading.
