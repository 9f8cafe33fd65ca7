# Reverting a writer's work

## The problem

The only way to undo a bad script was to restore a backup, which also takes everybody's later work. An operator needs to undo one subject's edits in a period.
That must work across versions, be safe to interrupt and to repeat, be reversible itself, and add no rule to the code that decides edits.

The hard part is the sum. To put a value back twice is harmless, but to subtract 100 twice is not.

## Where the former values come from

| Option | What speaks for or against it |
|---|---|
| One record's history over HTTP, for each record | It scans the retained log, which takes about 70 ms in a space of 100,000 records. A million records would take 19 hours. Not built |
| The log or the change feed, replayed by the command | A space keeps 16 MiB of log, so a large script trims the start of its own run. The log also stays behind when a record moves. Not built |
| The history that each record keeps for its conflicts and amendments | It lasts for the retention, moves with the record, is repaired by an amendment and is cleaned by an erasure. **Chosen** |

That history never leaves the shard, so the plan is a read which runs there (`internal/shard/undo`). The command (`internal/ops/revert`) sends the plan's edits through the ordinary endpoint, with bases and a cursor.
The resolver gained one accessor. The price is that a pass reads every record of a space, however few the script touched.

## What to write

The first idea was to invert each edit. That needs a record of which inverses have been applied, and a file of progress would be wrong after a lost answer, a second operator or a wider period.

So the planner works out a state. For each field it replays the history without the selected ops, takes the whole field as the last other op left it, and writes the difference from the present value.
A revert's writer has a name that spells its selection. The replay leaves out such a writer's ops, and the ops that the name selects, unless the revert has itself been reverted. This one rule gives all of these:

- A second run finds only what is left to do.
- Two scripts can be reverted in either order.
- A revert can be reverted, and then made again.
- If the revert overwrites a colleague's racing edit, the next pass puts her value back. If it deletes a record on which she was working, the next pass restores that.
- Two reverts that raced both subtracted from a sum, and the next pass added one back. An interrupted run makes no next pass, so [the leader now drops the second write](bugs/interrupted-revert-undoes-a-sum-twice.md).

Nothing stops another writer from taking such a name. That affects only the fields which it writes, and only when somebody reverts other work on them.

An edit is selected by the time in its stamp, which for a device is its own clock. The time of its arrival would be more trustworthy, but only the log has that. A selection must mean the same after the log has been trimmed and the record has moved.

## Where it declines to guess

- **A field that somebody has written since.** It stays whole, and is listed. Only an increment is carried over to the former figure.
- **A typed figure.** A script makes 29 into 129, and Bo types 29 again. To treat both as differences gives -71. HTTP spells the two alike, so there a write counts as typed if its base is a wrong figure.
- **Moves.** A move between spaces records no author. The move of an item is in two records' histories, and to undo one half could lose or double it. Both are listed.

## What went wrong on the way

- The planner first wrote a sum in any version whose value led to the right state. But a write with a base adds a difference, so one in boxes leaves the remainder in items. It now takes a form that holds the present figure exactly.
- In half of the random scripts the revert made one edit more than its dry run. I blamed that remainder, and was wrong. An item that is put back returns as it was when it was removed, even if the write has values that it held earlier.
  So an item that the script changed and then removed takes a second edit, which the second pass finds. The dry run lists the right final values.

## The first design merged, and lost work

It made each colleague's change again in the former value, word by word and item by item. An audit broke that in six ways.

| What happened | Why | Now |
|---|---|---|
| A colleague's change was undone if the script had made it first. Her conflict over a removed item was closed | The replay read cells, and such ops leave none | It reads the ops' writes too |
| Items that she had typed again were doubled | A repair looks like any other change | The field stays whole, and the code that merged is gone |
| The script's city stayed, and was said to have been changed | She had written the whole address | The list says so |
| 120 cm became 1,200 after an amendment | The former value was written through the newest lens, which was wrong | The cells that stand are written again in their own slots. A sum or an array prefers the slot of its last write |
| 10, then 500, then a late correction to 12 gave -478 in silence | The revert and the correction each took away the error | The resolver opens a conflict when a write merges with a revert that it had not seen |

The price is a longer list for the operator. The last row also gives up the aim of adding no rule to the resolver.
Two people who both correct a sum get the same wrong figure with no revert. Their edits are exactly those of two people who each take stock away, so that stays as `sum` defines it.

Six tests expected a merge, and now expect the colleague's whole field and a line in the list: a part of an address, a sum after a second script, words and members, two about items, and the race with a revert.
The test of later additions to a sum now uses a device's increment. The test of edits from offline expects one more conflict, over the text.

### A second reading of those eight

A model that had not written the change compared each old test with its new form. All eight new expectations follow from the rule, and in none is a colleague's work lost or a script's left unlisted. Two tests had become weaker.

| Test | Verdict |
|---|---|
| A part of an address; words and members; an item that somebody worked on; the race | As strict. Each checks exact values and the whole list |
| A sum after a second script | As strict, and it still ends at 29 |
| Edits from offline | As strict. Its values are unchanged, and it counts the conflicts as it did before |
| Items with the fields of newer versions | **Weaker.** Contrary to the paragraph above, the colleague's edit was taken out. It is back as a story of its own, which expects her array and a line in the list |
| Later additions to a sum | **Weaker.** It lost the additions over HTTP, and the revert of a revert under an addition. Both are back. The first now leaves 14 and lists it, where it gave 43 |

## An amendment after a revert

A sum of 300 g gains 1 hg through a lens that makes that 10 g. A script writes 900 g, and the revert takes away 59 hg. The amendment then makes that 5,900 g, which gave -5,000 in silence, where 400 is right.

| Option | What speaks for or against it |
|---|---|
| Plan the revert again inside the repair | It would come out right, but puts the planner in the resolver. Not built |
| Leave and list every field that was written on both sides of a lens | Nobody yet knows which lens is wrong, so ordinary reverts would pay. Not built |
| Add the record to the amendment's list of what it cannot repair | No decision changes, and a second revert mends the value. **Chosen** |

The list errs towards too many: it has any record in which a revert wrote the field after a write in another version's form. It also now reads every record of the collection, where it skipped spaces with whole histories. That cost was not measured.

## Measured

`BenchmarkMillionEdits` makes one edit to each of a million records in ten spaces, which all fell on one shard. Each changes a part of an address, and a sum in coarser units.
The revert took **153 s**, with its second pass, and every record was then right. That is one run, with three nodes and the command on three cores of a busy machine.

It made two million edits, since it wrote the city in the newest version, and only the first can write the sum exactly. That was the first design, and the run has not been repeated.

A hundred random scripts of 20 edits in three versions were each reverted, restored by reverting that, and reverted again. After each step, every version showed exactly what it had shown before.

## Arrays that a lens builds anew

A test of amendments showed that a revert could empty an array, or drop one of its items, if a `convert` rebuilt the items with `map`. That needed no wrong lens, and the second case was silent.
Such an array is now listed as `unwritable`, and stays whole. The array left `TestAnAmendmentListsWhatWasRevertedAcrossItsLens`, which had expected it to come back, and has a test of its own. No second reader has checked that change.
