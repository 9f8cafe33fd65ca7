# The HTTP API on the second core

## The problem

An HTTP writer sends names and values, and has no copy of the space. In release 0.1 the node that took a request made up for that with reads: one to find
which edits needed records, one to lower each of those, more to fetch records that had moved, and one to guess a cursor and find values that were only sent back.
Each could be out of date by the time of the proposal. Reads had a like problem: to translate an old edit takes its record
as it was, and 0.1 rebuilt that by running the resolver over the log, with a cache, a timer and a way to resume.

## Writes: the leader lowers

The node now only parses an edit and takes its digest. Package `program` turns it into ops inside the transaction that decides it. All four reads are gone.
The bugs in which a value was sent back to a deleted record, two forms of two versions did not conflict, a writer conflicted with itself, and a delete missed a move now pass as ordinary tests.

| Choice | Options | Why |
|---|---|---|
| A writer's number | A hash of subject, name and space; the plan also had the epoch | With the epoch, numbering restarts at a restore. A program that repeats its last request is then told to go back to 1, and adds to a sum twice. Without it, a lost edit's key can come again with other content, which matters only to a settlement of a conflict between the same two keys on the same record |
| How a draft travels | JSON, parsed twice; a binary form | JSON is what a rejection must keep. An import takes as long as it did, so the second parse was left |
| An edit whose record has left | Reserve its number; tell its own space the verdict; both | A reservation alone makes a repeat depend on lowering the edit the same way twice, which fails once the record is back. Telling alone lets a number be used twice after a timeout. It does both |
| Settling | An endpoint; an op; an edit with `keep` | An edit has a number, so it is safe to repeat, and it follows a moved record with no further code |

## What the design got wrong about programs

"With no base, the base is the present value" sounded like one rule. The ported tests, and one benchmark that expected 40 conflicts and found none, showed four holes in it.

1. **A blind write clashed with nothing.** A whole address loses a claim only where a part clashes, that is, where the base differs from the present value. With the present value as its base, a
   writer who had seen nothing replaced an address, or the items of a create, in silence. No ported test noticed. A table of 18 writes, each over a value that was made in three ways, now checks the rule itself.
2. **A value that was only sent back was written,** so a whole-record save replaced "a day or two" with null. Lowering now leaves out a value that is on show if writing it would change another slot.
3. **A program conflicted with its own writes to items.** Fields had a rule for that, and items did not.
4. **A move followed the item.** A device names the record in which it saw an item, so its late move is a conflict. The leader aimed a program's move at the present holder, and undid a colleague's move in silence.
   Such a move is now a conflict if the program's base or cursor shows that it missed the arrival.

I considered lowering against the records as they were at the writer's cursor, which would make a program exactly a device. It fails for a script that moves an item and moves it back under one cursor: the second edit equals what it saw, and does nothing.

## Reads: a record knows its past

A record's ledger has its ops with their logged cells, so `Record.At` gives it as it was at any position within the retention, with no resolver and no log. For a position in the tail, the page and the tail's index do.
The replay, its cache and its three tests are gone, and a trimmed log no longer makes a change `inexact`. Only a record that has left the space is rebuilt from the log.

Conflicts are listed from the pages' conflict layers and the tail's effects, without unpacking a record that has none.

## Numbers

One node, four cores that were shared with other work, one run of each. The space has 200,000 Fernhollow records. These are rough, and only the history differs by more than the noise.

| | 0.1 | Now |
|---|---|---|
| `import` of 200,000 rows | 7.9 s | 7.8 s |
| `export` | 2.7 s | 2.6 s |
| 50,000 lines of `changes` | 0.69 s | 0.74 s |
| 20,000 writes to one record, in one request | 0.49 s | 0.60 s |
| One write; one read | 4.5 ms; 1.9 ms | 4.7 ms; 1.7 ms |
| One record's history, with 16 MiB of log | 4 ms | 72 ms |

`BenchmarkListingConflicts` lists 40 conflicts among 100,000 records in 2.1 ms. Release 0.1 took 16 ms for 40 in the larger space above.

A history is slower because it reads the whole retained log from the record's birth, where 0.1 had an index. The ledger has the positions, but lacks them once they have expired, and for repairs. It was left, since a page ends on time whatever the log's size.

## Open

- An edit of 2,000 small writes to a 900 KB address takes its leader about 2 s. Release 0.1 charged that to the reader. Nothing bounds it now but the limit of 4,096 ops.
- An op on an array's item whose holder has moved to another space finds it only if the op names that holder.
- A whole array's base can name an item that has since moved out. `keep` could not find that item, which has [since been fixed](bugs/keep-misses-an-item-that-left-a-whole-array.md).
