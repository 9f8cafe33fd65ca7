# A return with no largest part

**Problem.** In Node on SQLite, a tablet's three returns took 0.77 to 0.99, 1.5 to 1.9 and 4.1 to 5.6 s on a quiet machine, against targets of 0.55, 1.8 and 4. The smallest had [gained nothing](a-quick-launch.md#the-return) from the last work.
The plan was to take its timeline, and remove the largest part again and again.

**Result.** There is no large part. Several small changes take 13 to 20% off a return on SQLite, and nothing that can be seen off one in Chromium. **No launch is quicker, and the smallest return has not been shown to meet its target.**

| Records / own edits / missed, ms | Before | After | The app's thread's CPU | Longest block | Runs of each |
|---|---|---|---|---|---|
| 5,000 / 2,000 / 2,000 | 1,144 (973 to 1,336) | 987 (784 to 1,181) | 1,026, then 928 | 74, then 56 | 10 |
| 50,000 / 2,000 / 20,000 | 2,653 (2,342 to 2,757) | 2,305 (2,162 to 2,351) | 2,411, then 2,162 | 66, then 56 | 4 |
| 50,000 / 20,000 / 20,000 | 7,402 (6,970 to 7,549) | 5,956 (5,499 to 6,458) | 6,529, then 5,457 | 116, then 74 | 3 |

These are medians of the very same return, played in turn on three cores at a load average of 70 to 100 on 32. A time leaves out the wait for a core, and a block does not: the worst was 135 ms before, and 131 after.
**Only the ratios mean anything.** Busy neighbours double even a thread's CPU time: the old code's smallest return took 575 ms in one lull, and 1,093 on eight cores that nothing else used.

## Where the smallest return goes

This is the mean of four profiles of the old code. Loading code comes before the clock starts.

| Part | Share |
|---|---|
| Installing 4,000 edits: reading, decoding and encoding their records | 18% |
| SQLite: writes, commits, checkpoints and proofs of room | 10% |
| Encoding, compressing and sending pushes | 8% |
| The collector | 8% |
| Storing verdicts, settling the queue, and the history | 8% |
| Taking each commit into the mirror and the views | 7% |
| The live query | 6% |
| Indexing new chunks | 6% |
| Reading the queue and laying it, after the launch | 5% |
| Decoding frames | 4% |
| Idle, mostly for timers | 4% |
| Building chunks; connecting | 2% each |

The device hardly waits for the server, so on loopback nothing is left to overlap. No function of the SDK has more than about 2% by itself.
V8 optimizes 350 functions meanwhile, with more CPU than the app's thread uses. Without its optimizer the return takes 1.8 times the CPU. With it, an edit still costs 1.7 times what it does in the largest case.
Flags that a library cannot set gained little even so: `--always-sparkplug` 3%, a young generation of 64 MB 8%, and no inlining or a later optimizer nothing.

The floor is plain SQLite, at a fifth of our time. The next large step is to store an edit's cells without writing its record again, since reading, encoding, writing and indexing whole records is about 40% of the largest case. That changes the store's format, and was not built.

## What each change gained

The first table is of the smallest case, and each row is the median of five runs of the old code with that one change. Runs differ by a tenth, so these are rough.

| Change | Time | Kept |
|---|---|---|
| Node yields with `setImmediate`, and not with a timer | 3% less | Yes |
| Live queries rest for 2 s between batches, and not 200 ms | 6% less | No: it was 500 ms until [a review](review-of-the-clients.md) |
| A transaction records for 60 ms, and not 18 | 5% less | No: the longest block went from 47 to 67 ms |
| No proof of room at all, as a bound | 2% less | No |
| All four | 3% less in one series, and 16% in another | |
| Every array pattern of a parameter or a loop becomes an object pattern, which needs no iterator (ten runs) | 2% less | Only in the loops over edits and writes. Everywhere, it costs 236 bytes |

The second is of the largest case, with three runs. Each row is added to those above it.

| Change | Time | Kept |
|---|---|---|
| The yield, the rest and the patterns, and values copied without a view for each | 4% less | Yes |
| A catch-up compacts a chunk at a quarter of its records, and not at half | 7% less | No: [it filled disks](review-of-the-clients.md) |
| Commits lag by 3 MB, and not 1 | 5% less | No: the longest block went from 60 to 96 ms |

**Compaction.** A large return replaces just over half of the records, so it writes nearly all the others again. We left that to the commits after it, but the chunks could then take four times their records' room, and not twice.
That change and the longer rest have been taken back, so **the figures at the top overstate what was kept.**

Two changes were not timed apart. The search for damage used to begin half a second after a launch, just as a long queue had been read, and took 2% of the largest return. And the indexer and a rested query now wait for a task of their own, since profiles showed them in one block with a commit.
The longest blocks that are left are the building of a push, and a live query after many batches.

The core had 80 bytes to spare. Laying unread edits, reading heads and marks from an outline, and storing a file's part moved to the code that the main entry adds, which won back about 600.

## A launch

A cold open with 2,000 edits pending took 92 ms before and 94 after, as the median of twelve. With `--no-lazy`, which compiles every function as it is loaded, it takes 67. So over a quarter is V8 compiling, and to move that to the loading of the code would gain a user nothing.
A third is the first page's 50 documents, which need about 170 reads.

## In Chromium

| IndexedDB, three runs at a load average of 85 to 150, ms | Before | After | Target |
|---|---|---|---|
| Return, 5,000 / 2,000 / 2,000 | 725 to 1,089 | 790 to 1,152 | 550 |
| Return, 50,000 / 2,000 / 20,000 | 2,491 to 3,350 | 2,322 to 2,884 | 1,800 |
| Cold open with 2,000 pending, 5,000 records | 336 to 447 | 338 to 406 | |
| The same, 50,000 records | 657 to 889 | 697 to 771 | 130 |

These include the wait for a core. The worst gap is the launch, and **it cannot be closed while the SDK loads every record.** Of 590 ms in a quieter run, 30 opened the database, 55 listed its keys, 400 read its 30 MB, and 105 were the SDK's own.
Sixteen reads in flight, reads of 8 or 128 rows, and pieces of 60 KB, which we expected Chromium to keep out of files, all made no clear gain. The pieces made a launch after a return slower. It needs [the engine in a worker](a-quick-launch.md#the-engine-in-a-worker).

## Wrong guesses

- **That the gains would add up.** Four changes that remove a quarter of the smallest case's profile gained far less together. We take it that other code then runs earlier, before it has been optimized.
- **That handing over 128 edits as one text would be quicker than as rows.** With `group_concat`, the statement took as long as before.
- **That class fields are defined twice,** and that the build could save their bytes. It changed nothing.
