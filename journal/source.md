# The PostgreSQL source

**The problem.** A utility's work orders live in its ERP. An import on a timer took 7 to 16 s for one changed row, and ignored deletes. A bridge that a user could write sent 100 to 130 changes a second, and knew nothing of restores.
Options that were not built are reasoned, and have no numbers.

## Where old values come from

| Option | Why it lost or won |
|---|---|
| `REPLICA IDENTITY FULL` | It needs no storage. But a lost slot, a refused row and a large unchanged value each need a mechanism of their own, and a second copy would have no bases |
| The record itself | It has the field's work in it, so the difference from it would undo that work |
| **A shadow of each row, in the database** | It costs a second copy of the columns, and a write for each change. The first copy, a copy after a lost slot, the stream and a retry all become one difference between a row and its shadow |

The shadow also ended the need to filter echoes. Write-back gives the shadow the record's values in its own transaction, so the stream shows only what a trigger or a type has made of them. A filter by replication origin would have lost those changes.

## When write-back may write

A record may lack a change that is still in the stream, and to write it would undo that change.

| Option | Why it lost or won |
|---|---|
| Write each edit's values | The database has no way to merge, so a race would need a second resolver |
| Write the record, and let later edits mend it | Both sides end equal, but the ERP's users see their changes flicker, and its triggers fire |
| Lock the rows until the stream has caught up | The ERP would wait for the cluster |
| **Note each row's `xmin`, pass a message through the stream, read the record, and write if `xmin` is the same** | It holds no lock while it waits. A row that changes more often than a round takes is reported |

## After a restore

The source keeps its batches, and sends the lost ones again under their own numbers. That alone overwrote returning work: an old `assigned` replaced a technician's later `closed`, with a conflict. So a program can now say where an edit was first applied, as a device does.

**A wrong guess.** We let the server hold such an edit if its record had yet to return, as it holds a device's. Three of the first 13 random histories failed, and two of those ended with the sides unequal. A program names a record by its id alone, so the held ops meant a record of the wrong home, and waited for ever. Other rows of the same transaction waited with them.
The server now rejects the edit, and the source defers each row's part, with its former place. To retry the row's net change would not do, since a device's edit never accepts a create that is newer than the restore.

The third failure was [the server's](bugs/held-edit-misses-a-child-born-elsewhere.md). One more, in the next 18, was a guard against deleting rows that a restore had lost, which also stopped a real delete.

Write-back must not take the database back to the backup. It writes only the fields that an edit names, and lists the rows that are ahead. A sum can still go back for a while, when one of its devices has returned and another has not. To write differences would avoid that, but the feed gives merged figures.

## A second reading

Stories with PostgreSQL 15 found [changes that the stream does not carry](bugs/source-misses-partitions.md), and that [a new source could not write to a record that had moved](bugs/source-cannot-adopt-a-moved-record.md).
The guide's advice for an edit that is held and then refused dropped the changes of its whole transaction. It now has an admin apply the edit. Three more findings are [known issues](../docs/known-issues.md).

These held: a role that owns nothing, a stop in the first copy and in a long transaction, swapped keys, a row whose record was deleted, `--backups`, `--metrics`, and 12 of 14 more random histories. One of the others showed [a forgotten delete](bugs/source-forgets-a-delete-that-waits.md), and one seems to be the judge's fault. Two restores in a row left the right values.
With the test of `xmin` taken out, the stories of merging and of a locked row still passed, so it now has a test of its own. The count of events in a place can be taken out too, since the shadows bring a repeated piece to the same end.

## Speed

On a machine that was overloaded two to three times, the first version carried 8,000 rows a second. A row took 50 µs at the nodes, 55 µs in the source, and 25 µs in PostgreSQL, all in turn.
The source now decodes, converts and encodes on all cores, and a batch has 8,192 rows in place of 4,096. Those two were not measured apart. On a quiet machine it then carried 10,000 to 18,500 rows a second, which misses the target of 15,000 in most runs.
A change comes back from a tablet in about 250 ms, which is how often the feed of edits looks.

### Planning while the cluster decides

Planning, committing and sending took turns, because a refusal in one batch changes the next. A plan now changes nothing until it is committed, so it is made while the last batch is sent, and made again if any shadow has changed since. Without that check, a sum that should have been 20 became -170.
To commit the next batch early too was not built. The journal would then have batches that build on a refusal, which so far only a restore causes.

These are rows a second, with PostgreSQL, its writers, three nodes and the source on the same eight cores, while the machine's other cores were busy. The first two lines had bursts of 200,000 rows, and the last 300,000.

| | Transactions of 1 | Of 20 | Of 1,000 | To a tablet: p99 |
|---|---|---|---|---|
| Before | 10,200 | 10,700 | 11,600 | 60 ms |
| Planning ahead, with the nodes' pace for the collector | 12,200, 12,600 | 13,700, 14,600 | 15,600, 16,300 | 70, 89 ms |
| Also applying and encoding independent rows on all cores, and looking for short sums only after a restore | 13,600, 14,300 | 17,100, 17,600 | 18,600, 19,200 | 78, 83 ms |

The changes within a line were not measured apart. The delay grew, probably because a change that just misses the early plan waits for one more batch.

**A wrong guess.** We took the nodes for the limit. With the first change, of every 4 s, planning took 2.8 s, the commit 1 s, and the nodes only 1.5 s beside the planning. Reading and writing shadows, on one connection, made up half of the 4 s, and is the next thing to cut.
Transactions of one row still miss the target. There the benchmark's writers share the cores for two thirds of the run, and commit only 20,500 rows a second themselves.

## The work-order story

A trial app with 200,000 jobs met all its needs about the ERP through the source, with three migrations, a rollback and the loss of every node. It needed `former_holders` on its rule of ownership, and a column that names each row's space, since `--space` takes no expression.
To reassign 500 jobs took 8.5 s on two busy cores, since each move is a request.
