# The sweep of overload and the attacks, played again

Both are described in [the benchmarks' guide](../lab/bench/README.md). **Neither passes whole yet.** This page says where they stand, and what is in the way.

## The attacks

These are single runs on a quiet machine of 32 cores. Three or four cases ran side by side, each on eight cores, and they shared one disk. The figure is the ack p99 of the bystanders' programs in milliseconds, and P17 allows 250.
The second run also has devices among the bystanders, and came after much other work on speed.

| Case | Before the fixes to stages and moves | After | | Case | Before | After |
|---|---|---|---|---|---|---|
| `none` | 11 | 17 | | `followers` | 55 | 60 |
| `conflicts` | 18 | 21 | | `json` | 27 | 32 |
| `moves` | 182 | 186 | | `bytes` | **317** | 125 |
| `rules` | 22 | 27 | | `edits` | 12 | 16 |
| `forbidden` | 26 | 26 | | `spaces` | 28 | 36 |
| `repeats` | 79 | 76 | | `packed` | 153 | **401** |
| `rereads` | 70 | 55 | | `parts` | 15 | 19 |
| `amplified` | 32 | 32 | | `churn` | 59 | 60 |
| `merges` | 25 | 35 | | `idle` | | 31 |
| `photos` | 52 | 63 | | `rivals` | | 40 |
| `videos` | 16 | 91 | | `guest` | | **734** |
| `unread` | 78 | 166 | | `far-guest` | | 70 |

The devices' p99 was never more than 1 ms above the programs', and that of the large edits never more than 2.

- **`guest`** was then mended: [one costly merge had held the bystanders' space](a-stage-always-ends.md#what-it-costs). On four cores of the busy machine it then gave 79 and 76 ms, against 228.
- **`moves`** had failed steadily on the busy machine, and [its steps now yield](bugs/large-moves-and-long-tails-slow-the-neighbours.md). Here that halved the median, from 25 ms to 11, and left the p99 as it was. Played in turn on four cores of the busy machine, the p99 was 347, 359 and 383 ms before, and 127, 103 and 246 after. The devices had **253** in that last run, so it has no margin there.
- **`packed`** gave 141 and 157 ms in two more runs on the busy machine. In the first, all slow acks fell within a second and a half. Its leader spends a quarter of its time in deciding edits of 4,096 ops to one record, and a fifth in reading that record's history. We have not found which step holds the others up.
- **`bytes`** was not changed. We take its 317 ms for the shared disk, but did not show that.
- **`idle`** once gave 1,382 ms on the busy machine, and 32 and 33 ms in two more runs. We suspected the collector, since the leader's heap has 1.7 GB, but a forced collection on each node delayed nothing. The cause is unknown.
- With a load average of 350 to 450 on 32 cores, `moves` gave from 143 ms to over 10 s, while `none` gave 42 ms. One run of the earlier build gave 551 ms. So a starved host may suffer more from the yielding. That was not settled.

## The sweep

Three nodes shared one core of the quiet machine, where they decide 12,666 live edits a second. So their worst ten seconds must stay over 6,333, and with no fault no leader may change. Each figure is from one run, and every run that ended had no violation.

| Load | Worst 10 s, before | After | Shards that changed leader, before | After | Memory, MB |
|---|---|---|---|---|---|
| 4 times | 8,518 | 9,597 | **1** | **7** | 1,862 |
| 4 times, with a kill | **4,839** | Not run | | | |
| 8 times | Not ended in 230 s | 6,461 | | **14** | 2,526 |
| 8 times, with a kill | Not ended in 230 s | **5,725** | | | 2,394 |

In the earlier runs the generator was 20 s late, since one goroutine made all the live edits. It now offers 101,000 a second on 11 cores, and is 0.3 s late. Twice the capacity has no result.

**An overload wastes little by itself.** A profile at four times had 38% in deciding, 14% in sending, and no sign of work that is repeated. In the drain the nodes decide more than their capacity, since each push then has many edits.

**Handovers can make it feed itself.** The first version of [the one rule for leaders](one-rule-for-leaders.md) let a node take a shard once its own devices waited a quarter as long as the giver's. On the busy machine, at eight times, it made nine handovers in about a minute, a node called itself starved and sent its devices away, and verdicts fell from 15,000 a second to between 500 and 4,000 for over 40 s.
We tried to forbid any handover that would overload its taker, unless that halved the load. It still made nine, and failed three tests of the balancer. The rule that was kept asks whether the taker's CPU is busy now. With it, that run had no handover.

## In the way

- **Leaders still change** on the quiet machine. We have no log of why. The nodes drain their queues at different times, and one that has drained may look idle, although it shares its core with the others. On separate machines such a handover would be right, so the sweep may need three cores of a third of the speed each.
- **A kill costs about six seconds at a fifth of the capacity,** while some 1,650 devices connect again and the heirs read their spaces.
- **The first three or four seconds are slow too,** at 300 to 5,000 verdicts a second. Each push then has one edit, and every device sends at once. On the busy machine, with a generator that was 5 s late, that once lasted ten seconds, with 1,092 reconnections in the run.
