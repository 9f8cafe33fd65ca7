# How often a space is folded

## The problem

On the national slice, an edit cost 63 to 92 µs to fold afterwards, on all replicas. The target is 35.

By the shares in one profile, of 84 µs, the fold itself was 30: 16 to pack pages and ledgers, 5 for checkpoints of claims, 3 to read the tail, and the rest to install steps. To ship and store the pages took 14, the collector 20, and idle connections most of the rest.
Ids are random, so a fold rewrites every page although it changes only a quarter of the records. **Well over half of its cost is for the pages, whatever the tail holds.**

## The options

| | |
|---|---|
| zstd's fastest level | It saves a third of the packing, and [makes every download 12% larger](pages.md#the-format) |
| Reuse the packed bytes of unchanged records | They lie between the changed ones, in an order that devices rely on. It would take an encoder of our own |
| Leave alone the pages that have few changes | The tail can be dropped only once every page holds it |
| **Fold at half of a space's size, and not a quarter** | Chosen |

| `BenchmarkFolds`, two runs each on a busy machine | µs an edit | Bytes shipped an edit |
|---|---|---|
| The first 30,000 edits, at a quarter | 11.4, 11.7 | 148 |
| At half | 7.1, 8.3 | 89 |
| 200,000 edits, at a quarter | 15.4, 18.4 | 307 |
| At half | 12.0, 12.3 | 203 |

On the slice, in one run each, the same change took an edit's folding from 84 to 62 µs, **which misses the target.** The fold itself went from 30 to 25 µs, and shipping and storing from 14 to 8.
The figure divides all of the nodes' CPU, while they fold, by the edits that waited. In a later run it was 63, of which the fold was 25, shipping and storing 7, the collector 7, and unpacking the new pages 3. The other 21 were 12,500 idle connections and the profiler.

## What it costs

By reasoning, a whole download is 7% larger on average, and carries twice as many edits of the tail. A leader and its deputy each keep twice as much of the tail in memory, which is about 0.8 MB for a space of 5,000 records.

A storm used to put folds off until twice the usual tail, which is now the usual tail itself. If it stopped there, a third of all spaces would fall due during a storm of two minutes. So it waits for three quarters of the size.
Backlogs are slowed once the tails that wait are one and a quarter times the size, where it was once.

## Memory in a long storm

We played `storm-15-minutes.yaml` at a 48th of its size and with doubled backlogs, on one node of one core, with 1 GiB for marks. That is 20,000 edits a second, or twice the storm for a core, with no other replicas.
The machine was busy, and the node seldom got over 90% of its core. **No run has shown that it keeps up for 15 minutes.** Each row adds to the one before, and is one run.

| | What happened |
|---|---|
| Only the longer interval | Marks reached their bound after 4.5 minutes. The leader then dropped busy spaces, and had to read their tails again |
| A storm puts no fold off once the log's own size says that tails are short of memory | The same. That size was too low a measure |
| The measure is what busy spaces really hold. From three quarters of the bound, folds stop resting, and then backlogs slow down | Fold debt was level, at about 16,000 edits a second. Marks still crept up |
| Folds also come sooner, down to the former interval | Marks reached their bound after 8.5 minutes. Two thirds of them were of records and heads, which never shrank |
| A fold also drops its space's marks | No better. Large heads, derived afresh, each kept the whole ledger that they came from: 750 MB that no bound counted |
| A head is encoded once after it is derived | After 7 minutes, when we stopped it unchecked, marks were level at seven eighths of their bound, and the node had 2.7 GB. It took 18,000 edits a second, and 44 devices were waiting |

The brake may still be too weak for a node that has no CPU to spare: it pauses backlogs in proportion to the lag, and the lag from a shortage has a limit. To stop them altogether at the bound is the next thing to try.
