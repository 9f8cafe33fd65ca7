# Where the base of an imported row lives

## The problem

An upsert compared each row with its record, and sent the differences with the cursor of that read as `seen`. So it claimed to have seen all that technicians had written, although its file had not.
A file that changed a job's title, and still said `open`, reopened the job with no conflict. That breaks P12. To tell the file's changes from everybody else's takes a third value: what the last import wrote.

## Options

| The base is in | Another machine or token | Trimmed log | Expired history | Move | Restore | Erasure | Records of 0.2 and 0.3 |
|---|---|---|---|---|---|---|---|
| A file beside the command | Lost | Holds | Holds | Holds | Wrong: it is newer than the cluster | The value survives | None |
| The history that HTTP serves | Holds | Lost, at 16 MiB | Lost | Lost | Holds | Holds | Holds |
| A hidden field, or a shadow space | Holds | Holds | Holds | Needs code | Holds | Needs code, and a digest can be guessed | None |
| The record's ledger, as it was | Holds | Holds | Lost | Holds | Holds | Holds | Holds |
| **The ledger, which keeps the imports' writes when they expire** | Holds | Holds | Holds | Holds | Holds | Holds | Holds, unless it had expired |

The table is reasoned, and only the last row was built. The history over HTTP also scans the log once for each record. A hidden field would double what devices download.

Every release has named its runs `import-` and twelve random digits of base 32, and the ledger has each op as it was written. So the base is the record that those ops alone would leave, and the ordinary lenses show it at any version.
It costs no bytes until an op expires, and then only if somebody has overwritten an import's value, or that was merged. The kept writes are the cells of an entry of a kind that 0.3 already carries, moves and erases, so no format changes.

We first planned to let the base expire. An unknown base cannot satisfy both demands: to write is a conflict from an unchanged file, and to leave the value drops the file's changes for good.
Every job that the office never closes would reach that state after 90 days. The price of keeping it is that an overwritten value of an import stays on the server until the next import of that field, or an erasure.

## Sending the changes

A record that only imports have written takes the old path. For any other, the row is cut down to its changes, which are sent with their bases and no cursor.

- **A change that the record already has is written too.** Otherwise the base stays `open` after the office has caught up with `closed`, and a later `open` looks unchanged.
- **All runs are one author to the shard,** if the op has no cursor. We had expected bases to suffice. But a parent, an undelete and a plain entry of a list have none, and the law showed conflicts between two imports in most of its seeds.
- **An import's base speaks only for itself.** For other writers, a base that equals what their version shows has seen what lies behind that. A test with a status that the old version reads as `true` showed an overwrite with no conflict.
- **Arrays are merged by the import.** We wrongly thought that the shard merges every array by its items. By default an array is one value, so the first attempt took away the parts that technicians had added. The import now lays its changes on the stored array, and [then says what its row has](#what-a-row-only-repeats).
- **A sum is set, and not added to.** With a base, a file that had caught up from 10 to 7 would give 4.
- **A change to something deleted is a bad row.** To restore it would undo the delete, and to write it out of sight would tell nobody.

## What a row only repeats

The base of a list or an array at first learned only of the changes that an import had really made. If a technician added or removed an item and the file then caught up, the base stayed behind.
So the unchanged file brought back what she next removed, and removed what she next added or restored, with no conflict.

| Option for an array | |
|---|---|
| A write whose base lacks the item | The item gets a new hidden id, so an offline edit to it misses |
| A write whose base has only the item's label | The ledger cannot tell the label from the fields that only she has written, and an item may have no other field |
| **A second write, whose value and base are both the row's array** | It changes nothing, and the ledger takes it whole as the base. It costs the array's bytes twice more in the log, only if the row has changed that array in a record that others have written to |

The first two were reasoned. Any other writer's write that equals its base is still dropped.

An entry of a list is a record, so the import writes it again, or deletes it again, by its id. A list of plain values shows no ids, so they are found in the record's history.
Our first attempt only restated those entries, and left the rest to a write of the whole list. A random test showed that the base's order then drifts from the row's, which gave repeated writes and a refusal of an unchanged row.
A row that places an entry now numbers them all, with those that somebody has deleted.

The order of a list opens no conflict for any writer. So a row that would replace somebody's order is bad, and for one rule's sake that holds for arrays too.

## Twins in another space

A row whose space has changed is bad, and its record is not moved. Crews may number their jobs alike, so the file cannot say which is meant. The search asks each other space that has records of the collection about the new ids, and listing the spaces takes a quarter of a second.
At first a plain import into one named space did not search, since to load one price list into every crew's space is ordinary, and 900 such runs would make 810,000 requests.
But its twin blocks a move for good, just as an upsert's does. It now searches too. The price list needs `--twins new`, with which nothing is searched.

## Cost

A file of 100,000 rows and 8 columns went to one node that shared four cores with the command, on a busy machine. The releases took turns, with three runs of 0.3 and two of 0.4.

| | 0.3 | 0.4 |
|---|---|---|
| The first import | 12.6 to 13.3 s | 13.1 to 13.2 s |
| The same file as an upsert | 9.6 to 10.0 s | 11.0 to 11.7 s |
| Technicians close 10,000 jobs, and the file changes the titles of 5,000 of those | 10.8 to 11.5 s, and all are open again | 12.2 to 12.3 s, and all stay closed |
| That file again | 10.1 to 10.7 s | 12.1 s |

So an upsert takes about 15% longer, for one more request for each 1,000 rows. A first import asks for no base.
We also had 0.3 import 2,000 rows, closed 200 jobs, and started 0.4 on that data. The same file wrote nothing, and a changed one left the jobs closed.

## What is left

- An import cannot search the spaces that its token may not read, since the answer would tell of their ids. It [refuses new rows](known-bugs/server.md#an-import-that-cannot-look) then.
- Two sources that write one field share one base, so each counts the other's value as its own.
- A row is not compared while a node of release 0.3 runs, since that node cannot read a base. The upsert stops, and says so.
