# A launch that does not depend on the store

**Problem.** A launch on SQLite read the head of every chunk, built each table's hash index, searched the chunks' indexes for its first page, and parsed and laid every pending edit.
With 50,000 records and 2,000 edits that took 130 to 190 ms, against a target of 50. [An earlier profile](sums-and-joins.md#a-stored-index-for-each-order-was-not-built) had shown that no one of those was most of it.

**Result.** A launch is two to eight times quicker, and holds 14 to 18 MB at any size. **It misses the target with a backlog, and 500,000 records still cost about 25 ms more.**

| Cold open to a sorted page, ms | Before | After |
|---|---|---|
| 50,000 records | 87 to 157 | 40 to 58 |
| With 2,000 pending edits | 135 to 257 | 55 to 81 |
| The same, of which a third change the sorted field (one run) | 301 | 92 |
| With 20,000 pending | 631 to 702 | 78 to 93 |
| After a return that missed 20,000 | 156 to 188 | 66 to 84 |
| 500,000 records, with 2,000 pending | 238 to 297 | 75 to 110 |

A range covers four runs before and three after, made in turn on eight cores of a machine whose load average was 170 on 32. It leaves out a store's first launch, which has no notes, and takes no longer than before.
Plain SQLite takes 3 ms, and PowerSync's client 190 to 250. About 35 ms of what is left is code that runs for the first time: compiling the lenses, opening SQLite, and making 50 documents.
At 500,000 records, the rest is to list 8,000 keys and to make an object for each of 2,000 chunks. A table of children or of list entries still has all of its links read.

## Three caches that never have to be kept in step

A chunk never changes, and a record that has been replaced stays so. Each cache therefore stays right about what it has seen, and a launch takes in whatever is newer in the usual way.
No commit of a feed or of an edit has to update one, a kill cannot leave one half done, and a launch that finds one missing or damaged does without. They are made after a lull, at most every 30 s, and at `close`. The code is in [`launch/`](../js/client/src/launch).

| Cache | Has | Spares a launch |
|---|---|---|
| A space's *outline* | Each chunk's table and highest id, a bit for each replaced record, and the hashes of the unsorted chunks | Every head. At 500,000 records those are 16 MB |
| A query's *front* | Its first matches in order, 64 beyond its limit, each with its chunk and row | Every index and range |
| The queue's *index* | For each record, slot and parent, which edits concern it | Every edit but those on the page |

**Fronts, and not whole sorted indexes.** The plan was one complete index for each order. We reasoned about that and did not build it. It must be sorted in runs and merged, it is written again in every return, and it would be missing exactly when it is wanted, if an app closes just after its download.
A front costs what the first query has computed anyway, and it includes the filter, so a rare value is as quick as a common one. A live query that starts again during a return now reads only the new chunks.
The price is that **a query with a new constant, such as today's date, or a deep page, still searches the chunks' indexes.** That takes as long as before, with the heads and ranges now read as it goes.

**The queue.** We first measured what reading it must cost, in a cold process with 2,000 edits: 5 ms for one `group_concat`, 6 for the checksums, 10 for `JSON.parse`, and 1 to 4 for the least index. That is half of the target, so no tuning would do.
The difficulty of reading later is that another process may have sent those edits meanwhile. We weighed holding a read transaction, which would block that process's erasures. Instead, any commit that changes an indexed edit deletes the index, and each late read checks in the same statement that the index is still there.
If it is not, the read throws `storage` and the process catches up, as it already did for a chunk. The window is the first tenth of a second of a launch. A damaged edit is now found in that time too, and not during `open`.

**Edits to the sorted field.** Such a record may belong anywhere in the order, so a query made a document of each. A front is now stored with the few that are on its page, under a stamp that holds while the device only makes more edits.
This is skipped if another of the app's first queries, such as a count, needs those documents anyway, since `open` then makes them in slices.

**Erasure and encryption.** A front has values, so every erasure, download and `leave` deletes it, and it is stored only with values that a chunk still has. Its key is a digest of the query. An encrypted store seals all three like any row.
But it has to decrypt every row to learn its name, so it gains only the front and the marks.

## The return

| Records / own edits / missed, ms | Before | After | Its longest block | Plain SQLite | PowerSync's client |
|---|---|---|---|---|---|
| 5,000 / 2,000 / 2,000 | 689 to 732 | 665 to 800 | 34 to 40 | 160 | 292 |
| 50,000 / 2,000 / 20,000 | 1,997 to 2,134 | 1,610 to 1,709 | 39 to 58 | 907 | 2,558 |
| 50,000 / 20,000 / 20,000 | 4,850 to 5,555 | 3,623 to 4,103 | 46 to 72 | 1,515 | 5,093 |

These are two or three runs of the very same return on that busy machine, and one run of the others. One more run of the first case from before met a stall of the disk, and took 7.7 s. A return now includes the reading of the queue, if it begins at once after a launch.
**The smallest case has gained nothing, and misses its target of 550 ms.** In the middle one, the launch's caches alone gave 2,135 ms, commits that lag and the narrower read 1,904, and the larger cache with shorter transactions 1,689.

**Commits that lag.** Each of a return's 60 commits waited for two fsyncs, which was 450 ms of the middle case. A commit of frames that more will follow now waits for neither, until 1 MB has gathered, a save comes, or the catch-up ends. That left 170 ms.
A loss of power can undo only a suffix of such commits, which the server sends again. The proof of room covers the journal's share too.

**Reads.** A record is read by one statement on one table, which copies only its bytes, and a device that is catching up keeps 320 chunks and not 64.

**What stands in the way.** A profile of the largest case is flat: 26% reads, decodes and encodes records, 21% settles the queue and builds chunks, 15% is SQLite's writing, 9% indexes, 7% builds pushes, and 7% is the collector. In the smallest, the process uses twice as much CPU as time passes, which is V8 compiling.
Twice the floor would need records that are not read in order to be changed. Appending an edit's cells to its record's bytes is valid as it stands, but the index needs the whole record, and so does an overwrite's conflict. We did not build that.

**Catching up by records** is [still the server's choice, by bytes](a-quick-return.md#catching-up-by-records). A device could ask for pages when it sees its link outrun its CPU. But a Follow from 0 skips the log's erasures and notices, which today reach the device's history and its user, so that needs a new field in the protocol.

## The engine in a worker

`--clients worker` runs the unchanged engine in a worker, on wa-sqlite over OPFS, through `sql()` with `querySync`. It is a trial for one tab, and no app can use it.

| Chromium, one run on a busy machine | IndexedDB, 50,000 records | Worker, 50,000 | Worker, 500,000 |
|---|---|---|---|
| Download, ms | 3,808 | 5,960 | 34,348 |
| Cold open with 2,000 pending, ms | 765 | 684 | 405 |
| Its peak memory, beside an empty page's 160 MB | 218 | 181 | 179 |
| Return with 2,000 edits, having missed 20,000, ms | 2,308 | 4,466 | Not timed |
| Its longest block, ms | 115 | 17 | |

So it would meet the targets for blocks, and for memory at a launch, although its download peaked at 391 MB. It halves the speed of a return, and its launch, which includes starting the worker and compiling SQLite, is far from 130 ms.

A product needs more than this. A form's save finds what was shown by the object's identity, so each result must carry a token back to the worker. Drafts, `transact` and `where` functions cannot cross to a worker, and would have to become data.
OPFS gives a file to one worker at a time, so tabs must elect one and hand over. And a store in IndexedDB has to be converted with its pending edits.

## Wrong guesses

- **That the head of a chunk must stay readable after its deletion, as its records do.** The whole chunk says all that its head does, so a lost head costs one larger read.
- **That a missing index at the mirror's own revision means damage.** It is also so just after a catch-up, while the background reading finishes. A loaded machine showed that as a false report.
- **That yielding through `setImmediate` would help.** Waiting for timers was 3% of a return, and the gain was lost in the noise.

## How it was checked

[A test](../js/client/test/launch.test.ts) plays random histories of feeds, downloads, verdicts and edits, and compares every launch with one by `/core`, which reads everything. It passed 65 histories.
Eight random stories on a real node, with bursts of up to 700 edits, relaunches in the middle of a sync and changes of version, were played on the SDK from before this work, on this one, encrypted, and across upgrades from release 0.3. Their pages, records, rejections and counts of conflicts were the same.
The tests of moves, restores, erasure, forms and users were also run with chunks of 512 bytes, notes made at every lull, and SQLite in place of memory. 333 passed. We put the 14 that failed down to the swap, which their tabs, copies and second launches went round, but did not trace each.

A new test, of a download that fills a real disk, found [an older fault](bugs/a-download-fills-the-disk.md).
