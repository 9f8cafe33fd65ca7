# A quick return

**Problem.** The fleet's figures come from simulated devices, but a technician waits for the SDK. On SQLite, a device with 50,000 records and 2,000 edits of its own, which had missed 20,000, took over 30 s to sync.
With 20,000 edits of its own it had not finished after nine minutes. [The profiles](a-tablets-return.md) blamed the reading of records, and the queue.

**Result.** Nothing stalls, and the large returns are as quick as PowerSync's client or quicker. **A small return in Node still takes twice as long as that does, and some blocks of the app's thread pass the target of 50 ms.**

| Case, in ms | Before | Now | Its longest block | PowerSync's client |
|---|---|---|---|---|
| SQLite: 5,000 / 2,000 / 2,000 | 750 to 1,340 | 470 to 630 | 41 to 57 | 210 to 290 |
| 50,000 / 2,000 / 20,000 | Over 30,000 | 1,450 to 1,990 | 40 to 80 | 2,320 to 2,620 |
| 50,000 / 20,000 / 20,000 | Never finished | 3,660 to 4,410 | 59 to 68 | 4,400 |
| Chromium, with the wait for a core: 5,000 / 2,000 / 2,000 | 1,070 | 420 to 790 | 46 to 89 | 1,080 |
| 50,000 / 2,000 / 20,000 | 2,850 | 1,380 to 1,690 | 65 to 70 | 6,110 |

Apart from the first row, the times from before are from another day. Slowed four times, the smallest case took 3.8 s on both storages, with blocks of 160 and 240 ms, and PowerSync's client in Node took 1.3 s.

A case is records / own edits / missed edits. Every figure is from `make bench-tablet` on three cores of a busy machine, which also ran the node. The load average was between 20 and 90 on 32 cores, and runs of one build differ by up to a third.
So a time leaves out how long the app's thread waited for a core, and **a difference under a tenth means nothing.**

## The stall

Each commit read the record of every applied edit that its feed had yet to bring. To compare positions first took the middle case from 33 s to 4.4, but the largest still had not finished after a minute, because six other places went through the queue at each commit.
An index of the queue in memory ([`backlog.ts`](../js/client/src/store/backlog.ts)) took it to 22 s. It has the applied edits in order of position for each space, so a commit looks only at those that a cursor has passed.
An edit whose record has moved elsewhere is still looked at each time, since any feed may bring it.

## What each change gains by itself

Each row is the finished build with that one change taken out, playing the very same return. Times are in ms, as the median of three runs, or as the better of two in the last column and where there is a star.

| Without | 5,000 / 2,000 / 2,000 | 50,000 / 2,000 / 20,000 | 50,000 / 20,000 / 20,000 | |
|---|---|---|---|---|
| Nothing | 520 | 1,660 | 3,660 | |
| Reading one page of a chunk | 520 | **5,960** | | The chunks were still in pieces, which makes a whole read dearer than it was |
| One row for a commit's verdicts | 560 | 1,620 | 3,950 | |
| Queries that ignore edits to other fields | 560 | 1,550 | 4,260 | The longest block in the last case is 234 ms, against 59 |
| Keeping the documents that a large batch leaves alone | 570 | 1,620 | 3,910 | 87 ms |
| Indexing only the usual columns at first | 570 | 1,760* | | |
| Node's own deflate | 640 | 1,730* | 3,990 | 97 ms |
| One proof of room for several commits | 510 | 1,700* | | Its statement took 265 ms of the middle case before, and 45 after, with a repeated random value |
| One lock of the file for a run of reads | 590 | 1,730* | | A read takes 6.5 µs, against 11 |
| A rest of 200 ms between live queries | 600 | 1,600* | | |
| Pooled buffers for encoded records | 590 | 1,610* | | |

Only the first is large by itself. The two about queries cover for each other: with neither, the last case took 22 s, since each batch made a document of every edited record again.

**Pieces.** SQLite reads all of a value to give any part, so `substr` still costs 46 µs. The adapter now stores a chunk as rows of one page each, and the rest of the SDK still sees one row. IndexedDB, which is slow for each row, keeps whole chunks.
An encrypted chunk is sealed in segments of the same size, and the middle case takes about 2.6 s on it.

## Why the queue is still a row for each edit

The plan was a log of runs in their wire form: an edit would be encoded once, and a run that the feed had passed would become history as it lay. We took the parts of that which cost nothing: verdicts share a row, the history holds runs, and a range of edits is deleted with one request.
We did not build the rest, after reading in the profile what it could save.

| Left in the smallest case, of about 520 ms | ms |
|---|---|
| Encoding and compressing the pushes | 43 |
| Encoding the history | 15 |
| Deleting the edits' rows | 4 |
| Reading those rows at a launch, which is not part of a return | 15 |

- **Damage would cost more.** An unsent edit is the one thing that cannot be had again. Today a flipped bit loses one, and a repair finds each in the raw bytes of a file that SQLite cannot open. In a compressed run it would lose hundreds.
- **The wire form is not all of an edit.** It lacks what the device needs to show one, and the notes of forms. The SDK has no decoder for it, and JSON is parsed by native code, which is quicker than JavaScript that has not been compiled yet.
- **No pending edit has to be converted.** Every row of format 5 is a row of format 6, so the conversion is two small rows, which go with the first commit that fits. There is no state that a kill could leave half done.

The cost is that a launch still reads the queue, at about 15 µs an edit. It no longer makes a document of each edited record, unless the edits change a field that the app's queries use. With 20,000 pending, it takes 0.5 s where it took 3. An encrypted store decrypts each edit by itself, and takes 1 s with 6,000.

A row of verdicts is never trusted after a repair. The search of a damaged file can bring back a deleted one, which would mark as applied the edits that a restore had queued again.

## Calls that grew

`calls.mjs` times each call after a relaunch. These are in ms, beside 20,000 of something.

| Call | Beside | Before | After | Cure |
|---|---|---|---|---|
| Clearing a list of three | Pending edits to lists | 539 | Under 1 | A delete goes down the links from its record, and not up from every edited one |
| `delete` | The same | 186 | Under 1 | The same |
| The first `get` | The same | 266 | Under 20 | The parent of an edited entry is taken from its op |
| A save, and then `db.pending` | The same | 4.9 | 0.7 | The list follows the keys that have changed |
| A save, and then `db.conflicts` | Conflicts | 12 | 0.3 | Only the records that a view has replaced are compared |
| A save of a copied form | 6,000 rejections | 3.9 | Under 1 | The held ones are remembered until the bucket changes |

These still grow. The first read of one of those lists takes 12 to 40 µs an item. A save that changes nothing waits for the verdict of each pending edit to its record, at 2 µs each. A delete goes through the edited records of any table that refers to its own with a cascade.

## Blocks

A transaction of the feed now has stages, and the screen has its turn between them: installing, settling the queue, building chunks, the commit, and telling the views. If another tab commits meanwhile, it starts again, without those pauses.
A save has no stages, since Android stops timers in the background, and a save that waited for one might never be made. Each push is built in a task of its own, and the first of several is half the size, since it was the longest block in Chromium.

## Catching up by records

A node already sends pages in place of the log once the folded log has more bytes than they do. We forced that with `--log-bytes=65536`. These are single runs with 21 own edits, in ms.

| Records / missed | By the log | Its server's CPU | By pages | Its server's CPU |
|---|---|---|---|---|
| 50,000 / 20,000 | 1,460 | 120 | 1,540 | 123 |
| 5,000 / 20,000 | 630 | 48 | 350 | 41 |
| 50,000 / 100,000 | 6,690 | 274 | 1,000 | 76 |

So pages are no cheaper at the size of the target, and are far cheaper for the device once it has missed more edits than it has records. They cost the server no more. But they can be several times the bytes, and the unfolded end of the log is sent either way.
**We left the rule as it is.** A better one must know the link's speed, since on 1 Mbit the bytes decide, and the fleet's simulated devices would see only its cost.

## What failed, and wrong guesses

- **That the queue's rows were the main cost.** After the stall they were a tenth. Most was the views, and reading records.
- **That comparing positions would end the stall.** It ended the reads, and left the walks.
- **To skip the checkpoint after commits that hold no edit** would save about 4%. We left it, because the proof of room counts on the file growing at once.
- **A cache of the rows just written** took the empty twin of each encrypted row for its value, and records went missing. The tests of stores on disk caught it.
- **The smallest case is flat.** No function has a tenth of it, and the process uses twice as much CPU as time passes, which we take to be V8 compiling. PowerSync's client does this work in native code.

Random stories of three devices, with bursts of up to 1,300 edits, relaunches in the middle of a sync and changes of version, were played on the SDK from before this work, on this one, and across an upgrade from one to the other. Their reads, rejections, conflicts and logs were the same.

## A second reading

It found no loss and no wrong answer, but [one stall](bugs/saves-starve-a-staged-transaction.md), which is fixed.

- **Restores, erasures and moves.** 24 more such stories had those, and some had an encrypted store. Old and new code agreed, apart from the order of list items in three. In one of those, two runs of the old code differed in the same way. No erased value was left in an unencrypted file after a sync.
- **Kills.** A store of release 0.3 with 2,030 pending edits, a rejected one and a space in quarantine was opened by this SDK, which was killed 20 times, before and after a restore. Each time it showed all of its records, encrypted or not.
- **Narrowed reads.** While the tests of amendments, formulas and late edits ran, some 87,000 fields were also read from only the cells that `narrowed` keeps. None differed.
- **A missing chunk.** Without the code for restores, a device is `offline` with that reason, and syncs once a launch has the code. That was tried in Node. What it means for a page is among [the known issues](../docs/known-issues.md#browsers).
