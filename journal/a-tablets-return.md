# Where a tablet's return spends its time

[A quick return](a-quick-return.md) has what was done about this.

**Problem.** [Records on disk](records-on-disk.md) made a return [dearer](first-speed-results.md), and the causes had not been separated. Nor had that design been timed in a browser or on Hermes.

**Result.** The regression is far larger than we knew. **On SQLite, a return with 2,000 edits that has missed 20,000 takes 48 to 115 s,** where Chromium, which keeps its records in memory, takes 6 s.
Nothing here is fixed, because a bug that gives a wrong answer was still open. The plan below is reasoned from profiles, and none of its gains has been measured.

All figures are single runs of `ffb777ee` on one to three cores of a shared machine, whose load average was between 8 and over 120 on 32 cores. They can be off by a factor of two. Every run that finished passed its script's checks.

## Three engines

These are from `make bench-tablet`, in milliseconds elapsed, with the longest block in brackets. There are 50,000 records, and the return has 2,000 edits and has missed 20,000.

| | Chromium, IndexedDB | The same, slowed 4 times | Node, SQLite | The same, optimized and on a quieter machine |
|---|---|---|---|---|
| Download | 5,395 (79) | 42,119 (486) | 3,732 (193) | 1,952 (73) |
| Download, watching all | 8,369 (106) | 45,067 (790) | 5,359 (122) | 3,389 (84) |
| Cold open | 602 (82) | 5,712 (567) | 285 (173) | 123 (82) |
| Open and list all | 959 (298) | 5,026 (1,556) | 675 (565) | 271 (257) |
| The same, reading each | 2,282 (1,785) | 9,240 (5,554) | 3,006 (2,935) | 1,623 (1,572) |
| Open with a backlog | 1,087 (73) | 5,844 (381) | 1,402 (99) | 584 (61) |
| Open after an upgrade | 2,261 (157) | 10,280 (358) | 2,812 (134) | 1,410 (52) |
| Return | 6,102 (214) | 50,354 (775) | **114,848 (1,409)** | **48,198 (795)** |

The last column's downloads and the start of its return ran under a profiler. One more run on SQLite was stopped after 130 s in all, before its return had ended.
Chromium shared two busy cores with the server, so its slowed column is up to nine times slower, and not four.

Hermes ran with `--records 5000 --missed 2000`, at full speed only. All its I/O crosses a pipe as text, so only the queries' times mean anything.
The first page took 56 ms, 77 with a backlog, and 163 after an upgrade. To list all took 114 ms, and 944 when each record was read.

## Beside PouchDB

This is Node on one core, with 50,000 records of 500 bytes in files that are in memory. SQLite is not optimized.

| | Shapeshift | PouchDB | The floor: plain SQLite |
|---|---|---|---|
| Filling and indexing: CPU, s | 3.0, as a download | 54, with no network | 0.9, with no network |
| Its longest block, ms | 126 | 479 | 68 |
| Cold open to a sorted page, ms | 242 | **86** | 3 |
| Its longest block, ms | 118 | **14** | 3 |
| Memory then held, MB | 23 | **14** | 6 |

PouchDB's return was not timed, nor was PouchDB in a browser or on Hermes.

## The causes, and a plan

Shares are of the main thread's samples. In a return that thread has only about half of the process's CPU time. We take the rest to be V8's compiler and collector.

| Case | Share | Cause | What should cure it |
|---|---|---|---|
| Having missed 20,000, in its first 20 s | 36% | Applied edits wait in the queue until the feed reaches them. In every transaction `dropApplied` reads the record of each. That is a chunk of 128 KB, and only 64 are cached | Compare positions first, and read a record only if some copy may have reached the edit |
| | 39% | Whenever the cursor moves, `Replica.noteCursor` puts all of those records in doubt, and the view reads them again | Doubt only the ops that the cursor has just passed |
| 500,000 records, having missed 2,000 | 23% | Each changed record reads its whole chunk | Read a range of the row. Each record has its own checksum already, but the head would need their offsets |
| | 17% | `Indexer.tasks` goes through every chunk after each commit, and whenever the status is read during indexing | Keep the set of chunks that are not ready |
| | 9% | The check for damage runs during the return | Begin it once the queue has gone |
| 2,000 racing edits over 100 records | 16% | Building pushes, half of which is compression | Let a value repeat the last of its own record |
| | 14% | `dropApplied` again, which verifies a long record's checksum for each edit | As above |
| | 13% | Each new chunk is indexed, although the next batches replace its records. The index spells out whole arrays to find their range | Index an array only when a query asks, as with long texts |
| | 10% | Writing rows. A verdict stores its edit again, with the whole array | Store verdicts apart from edits |
| 2,000 racing edits to one text | 14%, 12% | Building pushes, and unpacking results that each have the whole text | Send a result as a difference |
| Cold open of 500,000 | 28% | The first query | [A stored index for each order](records-on-disk.md#what-each-change-gained) |
| The same, with 2,000 pending | 57% | Making the edited records' documents, mostly to read their chunks | Read a range of the row |

The first two should come first. Their cost is the number of edits times the number of batches, and neither cure changes a format. Both decide when an edit stops showing, so they need the tests of moves and restores.
The races have no single large cause, and these cures alone will probably not bring them to 1 s.

## Wrong guesses

- **That a return which has missed 2,000 edits stands for a longer absence.** It takes 2.7 s at 50,000 records, and hides the cost above. `make bench-tablet` shows it.
- **That our SQLite was optimized.** The Makefile compiles it with `-O0` for tests, and says to install it again before a benchmark. That had not been done here, and earlier figures may share the fault. It explains only a part, as one pair of runs side by side shows:

| CPU, s | `-O0` | `-O3` |
|---|---|---|
| 500,000 records: download | 18.6 | 12.5 |
| Cold open | 0.60 | 0.54 |
| Return | 4.5 | 3.2 |
| 2,000 racing edits over 100 records | 3.7 | 3.3 |
| The same to one text | 2.0 | 1.9 |
