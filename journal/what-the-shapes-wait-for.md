# What the slowest shapes wait for

The machine carried two to fifteen times its cores throughout, and equal runs differed by a third. So we went by traces of the tablet's messages and by its profiles. The times are single runs.

## The problem

With [the cliffs gone](shapes-of-a-return.md), the geometric mean of the 35 shapes was still 1.42, against a target of 1.4 and an aim of 1.1.
We had expected the rest to be round trips. **It is mostly the tablet's one thread.** The plain return of 490 ms keeps it busy for 310, and leaves it idle for the first 125, while the socket opens.

| Shape | Ratio | Busy, of the whole, in ms | What it waits for |
|---|---|---|---|
| `photos-uploaded` | 2.9 | 1,090 of 1,670 | The edits' last commit, then nine doublings of the window, then the store's syncs |
| `checklists-array` | 2.2 | 860 of 1,080 | 6.6 MB of whole arrays, which are encoded, compressed, kept for a restore, indexed and deleted |
| `follows-200` | 2.0 | 250 of 400 | A transaction for each message, each followed by work for every space. An inspection that was quadratic |
| `moved-tenth` | 1.8 | 670 of 880 | About 170 short changes, in dozens of messages |
| `access-restored` | 1.8 | 660 of 870 | It queues its edits again for 250 ms before it dials |
| `two-users` | 1.7 | 450 of 860 | Two connections, one after the other |
| `text-merges` | 1.7 | 630 of 830 | 210 kB up and 260 down, through windows that start at 12 kB |
| `typing` | 1.6 | 590 of 800 | About twenty pushes of 2 kB, since a push was cut by its unpacked size, and only four may wait |

## What we changed

| Change | What it gained |
|---|---|
| The first pushes are built while the socket opens. They are thrown away if the store changes meanwhile, or if it never opens | 80 to 100 ms of encoding is hidden in `typing` and `checklists-array` |
| Bytes that repeat the last edit count a quarter towards a push's size | With the row above, `typing` went from 850 to 530 ms, which is the plain return's time |
| While much is on its way, a transaction waits for messages that are still arriving: four times as long as the last took, and at most 8 ms | In `follows-200`, the work that follows commits fell from about 150 ms to 40 |
| An inspection saves the indexes of one space after each, and not those of all | 100 ms. With the row above, `follows-200` takes 130 ms of CPU in place of 290, and 315 ms in place of 390 |
| A long array is left out of the index, as a long text is | The indexer had been 180 ms of `checklists-array`, and no longer shows in its profile |
| The first upload starts with half of the window that the backlog has reached | `photos-uploaded` went from 1,430 to 1,220 ms, of which 100 are the plain return's gain |

Three of those rows give only a joint gain, so we later undid one change at a time, on a machine that carried twice its cores.

| Without | Shape | Ratio | The tablet's CPU |
|---|---|---|---|
| The wait for messages | `follows-200` | 2.3, against 1.5 and 1.8 | 383 ms, against 144 and 154 |
| The early pushes | `typing` | 1.0, against 0.9 and 1.1 | The same |
| The quarter for repeats | `typing` | 0.9, against the same | The same, and the nodes' is 450 ms against 310 to 350 |

The plain return varied from 660 to 960 ms in those runs, so **we cannot say what either of the last two gains by itself.**

Our first wait for messages was unconditional. It delayed the first frames of every connection for nothing, and 45 tests said so.

| All 35 shapes | Geometric mean | Worst | The plain return |
|---|---|---|---|
| Before, on three shared cores | 1.42 | 2.9 | 490 ms |
| After, on the same cores | 1.38 | 2.9 | 460 to 540 ms |
| After, on eight cores of its own | 1.27 | 2.4 | 420 to 440 ms |

Only the first two rows can be compared, and they differ by less than the noise. The plain return is the best of three plays and a shape gets one, so a busy machine raises every ratio. **The aim of 1.1 is missed.**

## What stands in the way

- **A tick in an array still carries the array.** That needs [edits that carry only what has changed](packed-items.md#edits-that-carry-only-what-has-changed).
- **Photos follow TCP's own slow start.** From 14 kB, 1.6 MB take seven round trips after the edits' verdicts, which is 1.7 times the plain return.
- **A late edit's push takes several commits and reads in a row.** The verdicts of `moved-all` come about 100 ms later than those of the plain return.

## Short runs, and the depot

`small-storm.yaml` has a p99 of 116 ms with a tenth of the edits to a depot, and 69 ms without. **That is 1.7 times, against a target of 1.5.**
The slowest returns are 2,000 edits in about 370 runs. The device compresses those for 15 to 30 ms, its first push has verdicts 70 to 90 ms later, and its second 10 to 60 ms after that.
Of the nodes' 39.5 CPU seconds, 0.9 unpack the short runs, 3.2 pack them again once they are joined, and 5.0 write to followers.

We tried a quicker level of DEFLATE for both ends, on the national fleet's edits. It is no cure, and we did not keep it.

| Edits in a run | Level 7, as now | Level 5 | Level 1 |
|---|---|---|---|
| 9 | 0.20 ms, 729 bytes | 0.17 ms, 735 | 0.12 ms, 787 |
| 1,500 | 14.7 ms, 58.5 kB | 9.8 ms, 61.1 | 5.2 ms, 65.4 |

**The cure is one run for each space.** We planned these parts. It has since been [built in another way](weaves.md), since the first two were unsafe.

1. A new frame has the long runs, and then their order, as pairs of a run's index and a count. Outcomes stay one for each pair, so a push can still stop anywhere.
2. A device pushes before it has heard Welcome. So it must store the capability from its last connection, and build its pushes again if this Welcome lacks it.
3. The gateway must not unpack before the subject's turn (P17), so the leader makes the steps of its plan from the pairs. That is a later field of its request, behind node protocol 21. A push that spans shards, or has late edits, is cut up as now.
4. The leader logs a wholly decided run as it came, so the echo returns.

It would make the uploads of five shapes 15 kB in place of 45 to 62, which is one or two round trips, and save the nodes a tenth of their CPU in that storm. It would not help `relaunches`, whose 144 kB are the runs of 200 different writers.

## The merging crew

A quarter of the deciding goroutine's time goes on reading a push's edits for its [forecast](deciding-ahead.md), and the other goroutines begin only afterwards. We had them begin at once, in the commit "Begin a forecast while its edits are still being read".
We expected 0.7 s. On shared cores, `hot-crew-merging.yaml` had a p99 of 6.0 and 5.0 s with it, and 5.0 and 3.6 s without. On eight cores of its own it had 5.3 and 4.9 s, against 3.9 and 5.5. In one process an edit took 45 and 32 µs with it, and 39 and 49 without.
That shows no gain, so we removed it. All those runs were stopped before their checks. **The target of 3 s is still missed.**

## Containment, on a machine that is not quiet

One full run of `make bench-contain` had eight cores to itself, but shared the disk and the host with a load of up to 300. Sixteen attacks passed, `moves` only just, at 227 ms. Four broke the limit of 250 ms.
We ran those again beside the build from before [deciding ahead](deciding-ahead.md), to tell a regression from the machine.

| Ack p99, ms | The full run | The same binary again | The earlier build |
|---|---|---|---|
| `amplified` | **1,226** | 35 | 60 |
| `photos` | **4,099** | 106 | 67 |
| `videos` | **363** | 24 | 103 |
| `bytes` | **2,898** | 74 | 78 |

That shows no regression, but it is not a run that passed. One on a quiet machine is still owed.
