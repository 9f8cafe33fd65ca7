# CPU for each edit, on real machines

> **Partly replaced.** A shard now [holds its writes in memory](live-edits.md) before it stores them, and the decoder that is described here has been removed.

## The problem

On [twelve nodes](twelve-nodes.md) the storm used all of the CPU and missed its latencies. About 30% less would have been enough. Profiles from those machines
differ from local ones in one way: the first touch of any memory is slow, about 0.8 µs. A node there has 15,000 connections and over 2,000 spaces, so whatever an edit needs
has left the processor's caches since it was last used. Taking an uncontended lock was 3.5% of the storm and 5% of an ordinary day, only because it was the first touch of a connection.

No one function was large. So this is a list of small changes, and each was chosen from its share of those profiles.

## What was kept

The shares are of one storm's profile, before the change. What each change saves on those machines is reasoned, unless a measurement is given.

| Share | Cause | Change |
|---|---|---|
| 9% | The gateway and all three replicas inflated each backlog, with a library that reads a byte at a time | Our own decoder (`97e6d0b`, since removed) worked on whole buffers. On the fleet's pushes it took 517 ns an edit, and the library 754 |
| | The gateway is usually the leader, and did it twice | It lends the unpacked edits to its own replica while it proposes them |
| 2.5% | Sealing decoded every edit again, to list the records that it touches | Apply leaves that list in the cache: 4 bytes an op, where it used to leave the whole edit |
| 2.7% | Segments were compressed with 1.25 MB of tables | Zstandard's fastest level, which has 256 KB. It took 5.2 ns a byte against 7.7, and segments are 1.8% larger |
| 7% | Apply looked in six Go maps for each run, and each lookup follows four or five pointers | Ids, writers and small rows are in flat tables, by a hash of the key. A space's state points to its other entries |
| 5% | A change's write to one device touched six objects | Two: the connection, which now contains its follows, its queue and its ring of writers; and the socket |
| 7% | Allocation | Keys stay on the stack, apply reuses its memory, and a pull gathers its answer in a reused buffer |
| 0.7% | Each push's goroutine outgrew its stack, deep in a call | It grows once, at the start |

The decoder had been [tried and dropped](storm-cost.md) when it gained 23%. The second one built its tables by doubling, and took up to four literals from one load.
**We have removed it again.** It should have saved 3% of a node, but the storm below showed no gain, and it was 280 lines that read hostile input. Its one limit, on the number of blocks in
a stream, is enforced as well by the library's callback at the end of each block.

None of this changes a verdict or a format. The lent edits and the list of records are short cuts only, and a test checks that a replica stores the same bytes without them.

## What it costs now

`lab/bench/node storm live`, three runs of each in turn on a quiet machine, with all of these changes. **Both targets are half of the old cost, and both are missed.**

| | The old server | Now | At the median |
|---|---|---|---|
| CPU for a storm's edit, µs | 93.8, 99.5 and 94.6 | 69.3, 75.1 and 77.3 | 0.79 |
| CPU for a live edit, µs | 1,093, 1,132 and 1,102 | 716, 658 and 743 | 0.65 |
| Storm: synced p99; ack p99, ms | 45 to 65; 14 to 20 | 91 to 122; 39 to 42 | |
| Live edits: ack p99; delivery p99, ms | 15 to 18; 1,012 | 36 to 67; 28 to 43 | |

We did not time these changes against the commit before them. An earlier benchmark gave 0.71 for a live edit, and [another](bases.md) 74.5, 87.5 and 72.7 µs for a storm's.
So on one machine **the storm shows no gain that we can tell from noise**, and a live edit gains perhaps 8%. We had expected 10% in the storm. We have not found out why it did not come. That benchmark has far
fewer spaces, so it probably misses the cache less, and it pays for all of its folding, which is over a third of it and has hardly changed.

## What was not kept

| | Gain | Why not |
|---|---|---|
| The gateway attaches a summary, so that replicas need not inflate a backlog | Reasoned: at most 6% | A replica needs the whole of any edit that it rejects, and most long backlogs have one. The ids would also travel twice |
| Profile-guided optimization | Measured on a busy machine: 12% of applying and folding alone, but 1% and 2% of a whole node in two pairs of storms. Two other pairs showed 11% and 19%, while overloaded, when batches decide the cost | Every package would be compiled twice, and the tests would not run the binary that ships |
| The fastest level for pages too | Measured: 7.8 ns a byte against 11.3, which is 7% of the local storm and about 2% on real machines | Pages are 6.3% larger, and the targets for disk and for two weeks' catching up are missed already |
| Pages that fit in one Zstandard block | Measured: none | We had guessed that the second, tiny block cost a tenth |
| One key in the store for a live edit, not two | Reasoned: 2 to 3% | A writer's progress would have to be derived from the log, by backups, splits and downloads too |
| Holding applied edits back from the store until somebody reads | Reasoned: 2% on an ordinary day | In a storm somebody reads every 20 ms |

## What is left

Writes to sockets are a tenth of a storm, and cost as much again outside our process. Inserting into Pebble's memtable is 5 to 7%, nearly all of it cache misses in its skip list. Compactions are 6%.
On one machine, with folding paid, compressing pages is 22% of the storm, since every replica compresses a whole space each time that its log has grown by a quarter.
