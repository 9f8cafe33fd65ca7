# The order of folds

> **Replaced** in the second core: see [folds on the leader](leader-folds.md).
>
> **Partly replaced.** These measurements are from when each record was its own key. A fold now rewrites [pages](pages.md).

## The problem

After [background work](background-work.md) was cut, `backlog.yaml` still took about 6 CPU-seconds. Compactions were a third of that, and the fold
another 30%. Pebble's own events said why: for 284 MB of flushes, compactions wrote about 600 MB. With the same wave sent again and again, they
wrote 3.2 bytes for each byte flushed.

The folder took tails in the order of a Go map, which is to say at random. So every flush had records from all over the store, lay over the flush
before it, and four of them had Pebble rewrite everything beneath.

All figures here come from a busy shared machine, where CPU varies by a fifth between runs. Bytes written vary less, so we chose by those.

## What was tried

One wave can end just before a compaction or just after one. So the fair test is *rounds*: the same wave against the same server, leaving out the
first round. The storm is `storm.yaml` at scale 0.02 on one node of 2 cores, with its waves in 20 s and live edits for 60 s more. It flushes 328 MB.

| | Six rounds: MB compacted | CPU-seconds a round | Storm: MB compacted |
|---|---|---|---|
| At random | 5,378 | 6.0 | 2,196; 4,205 |
| Sweeps, in order of key | 2,497 | 4.5 | 1,781 |
| **And records in tables of their own** | 966 | 4.4 | 1,651; 1,768 |
| And compacting at 8 sublevels, not 4 | 533 | 4.3 | 1,018 |

Order alone is not enough. Every flush has a few keys of each shard's logs, and a table that runs from one shard's to the next spans the records
between them. So tables now end where a shard's records begin and end. Pebble marks that option as experimental, but it only chooses where a file ends.

The price is more files, each with a sync: 649 flushed tables in that storm and its loading, against 377. With 256 shards on one node a flush wrote
up to 286, so a node with more than 64 does not split off its records. (Tables now also [end with each shard](latent-damage.md), however many there are.)

We left the sublevels at 4. Eight saved no CPU that we could see, and each is one more place for a read to look. That cost was reasoned, not measured.

A fold held a lock on its whole shard, so a sweep ran on one core. There were two ways out:

| | Eight rounds: MB compacted |
|---|---|
| Sweep by name alone, which mixes the shards | 2,166 |
| **Sweep by shard and name, and lock by space** | 1,373 |

Then the fold itself. CPU-seconds in the fold for one wave, the mean of four profiles or more:

| | |
|---|---|
| A seek for each record | 1.54 |
| **Up to four steps before a seek** | 1.42 |
| And one buffer for all records, where each was copied | 1.26 |

The last would save 3% of the whole. But a conflict outlives its record, and a string that someone forgot to copy would then change under it
without a word. We did not take it.

## A gain that was not one

Giving logs their own tables too took one wave to 131,000, 158,000 and 130,000 edits a CPU-second. In those runs compactions wrote 0 to 38 MB. Over eight
rounds they wrote 1,439 MB, against 1,396 without it, and took the same CPU. It had only moved the work past the end of the measurement, so we left it out.

## The result

Edits a CPU-second in `backlog.yaml`, timed in turn, with the server on 4 cores:

| | | Median |
|---|---|---|
| Before | 79,600; 63,000; 69,100; 77,200; 74,900 | 74,900 |
| After | 123,500; 95,400; 119,300; 104,200; 93,800 | 104,200 |

Then `8aa8ce6` and `f7ea5f5` in turn, on a machine that ran nothing else but whose speed drifted. The new one won every pair, by 4% to 57%, but the ranges overlap:

| | | Median |
|---|---|---|
| Before | 73,200; 48,100; 56,400; 59,700; 84,300; 89,100 | 66,400 |
| After | 76,300; 70,000; 88,700; 78,200; 102,200; 109,600 | 83,400 |

That wave still pays for 350 to 440 MB of compactions, where a round's share is 175. Over eight rounds on 2 cores, compactions fell from 7,275 MB to
1,396, and a round from 5.8 CPU-seconds to 4.0.

A small storm on three nodes of 2 cores shows little of this: scale 0.01, with its waves in 15 s and live edits for 60 s more. Each node has only a few flushes
to do, and live edits take most of the CPU.

| | Written by all, with loading | CPU-seconds | Ack p99, ms |
|---|---|---|---|
| Before | 19,700; 20,200; 20,100 MB | 108; 108; 104 | 20; 25; 13 |
| After | 18,000; 17,700; 17,600; 17,900 MB | 111; 108; 103; 110 | 25; 30; 25; 11 |

The first three runs after were each slower at p99 than the one beside it. The fourth, which also logged Pebble's events, was the quickest of all, and
other programs shared the disk. So we cannot say that acks are better, or rule out that the extra syncs cost them a little. It has not been run on a cluster.
