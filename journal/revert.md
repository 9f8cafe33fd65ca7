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

So the planner works out a state. For each field it replays the history without the selected ops, makes each other op's change in the value that results, and writes the difference from the present value.
A revert's writer has a name that spells its selection. The replay leaves out such a writer's ops, and the ops that the name selects, unless the revert has itself been reverted. This one rule gives all of these:

- A second run finds only what is left to do.
- Two scripts can be reverted in either order.
- A revert can be reverted, and then made again.
- If the revert overwrites a colleague's racing edit, the next pass puts her value back. If it deletes a record on which she was working, the next pass restores that.
- Two reverts that race both subtract from a sum, and the next pass adds one back.

Nothing stops another writer from taking such a name. That affects only the fields which it writes, and only when somebody reverts other work on them.

An edit is selected by the time in its stamp, which for a device is its own clock. The time of its arrival would be more trustworthy, but only the log has that. A selection must mean the same after the log has been trimmed and the record has moved.

## Where it declines to guess

- **A typed figure.** A script makes 29 into 129, and Bo types 29 again. To treat both as differences gives -71. So a figure that is no increment, or that returns exactly to the former one, stands and is listed.
- **A reworded text.** The merge of texts keeps both sides' new words. It would join the former text to the one that a colleague wrote in its place. So a text merges only if the two changes share no word and no place.
- **Moves.** A move between spaces records no author. The move of an item is in two records' histories, and to undo one half could lose or double it. Both are listed.

## What went wrong on the way

- The planner first wrote a sum in any version whose value led to the right state. But a write with a base adds a difference, so one in boxes leaves the remainder in items. It now takes a form that holds the present figure exactly.
- In half of the random scripts the revert made one edit more than its dry run. I blamed that remainder, and was wrong. An item that is put back returns as it was when it was removed, even if the write has values that it held earlier.
  So an item that the script changed and then removed takes a second edit, which the second pass finds. The dry run lists the right final values.

## Measured

`BenchmarkMillionEdits` makes one edit to each of a million records in ten spaces, which all fell on one shard. Each changes a part of an address, and a sum in coarser units.
The revert took **153 s**, with its second pass, and every record was then right. That is one run, with three nodes and the command on three cores of a busy machine.

It made two million edits, since it wrote the city in the newest version, and only the first can write the sum exactly. To prefer a version that a record's other writes use would halve that here. It was not tried, and nor was any other tuning.

A hundred random scripts of 20 edits in three versions were each reverted, restored by reverting that, and reverted again. After each step, every version showed exactly what it had shown before.
