# The fleet on thirty nodes

*These runs came before merging, files, moves, rules, erasure, paged storage and the present replication core. Their targets are the earlier ones.
[Twelve nodes](twelve-nodes.md) has the later runs, and [performance](../docs/performance.md) the present figures.*

The job that matters is the reconnect storm. Fernhollow's 180,000 devices make 40,000 edits a second, and then
60,000 of them return from an outage with 57 million more, written on five versions of the schema.

**On 30 nodes of 4 cores, 99% of the returning devices were synced within 232 ms of their first attempt.** With TLS, a round trip of 60 ms and capped disks,
it was 1.26 s. That is [the last pass](#the-last-pass-at-full-size). An [earlier one](#the-first-pass), on other machines, gave 168 ms and 1.13 s. Every run is below.

![Four plots of three storms. Throughput is flat at 510,000 edits a second, and at a million when doubled. Acks mostly take under 100 ms at p99 in the storm, and a few hundred in the other two. The servers use 40 to 50 cores during a storm and up to 85 after it, when they fold.](../docs/images/storm.png)

## Against the targets

Where both passes measured a figure, the last is given, and the first is in brackets.

| | Must | Aim | Measured | |
|---|---|---|---|---|
| Steady: ack p99 | 50 ms | 20 ms | 46 ms (48) | Met, barely. [Two runs before the last change](#steady-three-times) **missed**. Aim missed |
| Storm: synced p99 | 5 s | 1 s | 232 ms (168); with TLS and 60 ms, 1.26 s (1.13) | Aim met, but not with TLS |
| Storm: slowest device | 30 s | | 1.05 s (1.04); with TLS, 3.4 s (2.1) | Met |
| Storm: live ack p99 | 250 ms | | 74 ms (44); with TLS and 60 ms, 348 (213) | Met, but **missed** with TLS |
| Storm on 2-core nodes, 6 of them | | The same | Synced p99 0.84 and 1.30 s; ack p99 330 and 668 ms | **Missed** on real machines. [Met on one large one](#on-2-core-nodes) |
| A node killed: synced p99 | 30 s | 5 s | 285 ms, for a twelfth of the fleet (193) | Aim met |
| A node killed: longest stall | 5 s | 2 s | 1.32 s, for that twelfth (2.12) | Met. The aim is not shown for the whole fleet |
| Doubled: share of its best throughput | 80% | 95% | 94% (96%) | Met. Aim missed by a point. It never saturated |
| Long offline: drained in | 10 min | 3 min | 179 s | Aim met, by a second. [Live acks suffered](#long-offline) |
| Rollback: on every node and device in | 5 s | 1 s | 419 ms | Aim met |
| Scale: CPU an edit on 10, 30 and 60 nodes | Within 20% | | 142, 137 and 130 µs | Met, and the storm's targets at each |
| Scale: devices | | 1,000,000 | 360,000 | No more were tried |
| One node against PouchDB | 5 times | 10 | 12.6 and 13.7 | Aim met. An early commit **missed** with 100 devices (4.3 to 4.6) |
| One node against Jazz 2 | 25 times | 50 | 49.9 and 51 | Met, and at the aim. An early commit **missed** with 100 devices (17 to 19) |

## The machines

Virtual machines with 4 cores of an AMD EPYC, 16 GB and one disk. There were 30 servers in three zones, and 15 load
generators, or 12. Auth and fsync were on, each shard had 3 replicas, and 90.3 million records were really loaded. The servers ran
with `--steer` unless a row says otherwise, and with `--log-bytes 1048576`, so that trimming was at work.

They were noisy. Their processors differed by up to 2 times, and the host took up to 36% of a machine's time, or 57% in the last pass. Their network
was tunnelled, with a round trip of about 3 ms, and the tunnels used most of a core on each node. Each row is one run. They
ran one after another on the same data, which grew, so later runs had more to compact. Expect a p99 to vary by half.

The outage is simulated as 30 s, so a returning device has missed 30 to 150 s of its crew's edits, and not days of them.

## The last pass at full size

The same fleet, on other machines, with 12 generators. These hosts were noisier: one took 34% to 57% of its machine's time for most of the pass, and about ten
others took 10% to 47% at times. The runs are in order, on the same data, and none had a violation. Times are in milliseconds.

| | Commit | Synced p50 / p99 / slowest | Ack p50 / p99 | Longest stall | Edits a CPU-second | Fold paid after |
|---|---|---|---|---|---|---|
| **Storm** | `1a43750` | 44 / **232** / 1,050 | 12 / 74 | 332 | 9,439 | 56 s |
| Steady, 11/12 of the load | `1a43750` | | 9 to 11 / **45 to 60**, by generator | 295 | | |
| Doubled | `1a43750` | 106 / 1,160 / 4,070 | 34 / 397 | 824 | 13,645 | 57 s |
| Steady | `1a43750` | | 12 / **72** | 383 | 899 | 6 s |
| TLS everywhere, 60 ms to devices, disks of 125 MiB/s and 3,000 IOPS | `a299a56` | 452 / 1,260 / 3,360 | 77 / **348** | 531 | 8,243 | 62 s |
| **Steady** | `c8a2e43` | | 10 / **46** | 241 | 859 | 9 s |
| A node killed at 60 s: one generator's view | `c8a2e43` | 42 / 285 / 1,640 | 13 / 121 | 1,320 | | 49 s |

- **An edit of the storm took 106 µs of CPU, where it had taken 137.** A server used at most 3.3 GB. A generator used about one of its 4 cores and at most 5.6 GB, and
  was 3 to 8 ms late at p99; 17 with TLS, and 26 when doubled.
- **The tails were longer than in the first pass.** Noisier hosts, and leaders that had [piled up on a few nodes](slow-nodes.md#thirty-nodes), are the likely causes. So may be
  [forwarding a backlog](steering.md), which costs a hop at 3 ms and saves a handshake at 60. We cannot tell them apart.
- **With TLS the median fell from 681 ms to 452, and the p99 did not.** That run began 90 s after every node had been killed and restarted, so caches were cold and
  [patrols](latent-damage.md) were reading. Its live acks, which include the 60 ms, missed their target.
- **We lost eleven of the last run's twelve reports**, by releasing the machines before checking that they had been copied. All twelve had printed no violation. The one
  that is left covers 50 of the 600 depots, so another shard may have stalled for longer.
- Long offline, rollback and 60 nodes were not repeated. Those rows are of the first pass.

### Steady, three times

The first lacked a generator, which was not ready in time. The second missed the target: nodes had given way, and their heirs had up to 13,000 devices, where the mean is 6,000.
[Once heirs were relieved](slow-nodes.md#thirty-nodes), none had over 7,900, and the third met it. That is one run, with 4 ms to spare, and the hosts were not the same from one
minute to the next. Each was timed three to five minutes after a storm, with 60 to 100 s of warm-up for its leaders to settle. The third also followed a restart of every node.

### On 2-core nodes

Nine nodes, each pinned to 2 cores of one large machine, took the storm's load for a node of 4, for 60 s, on crews of 500 records. That has no tunnels and a tenth of the data, so it is
easier than the real machines, which missed. Two commits ran in turn. The host was busy in all but the fifth run, and the difference between them is less than that noise.

| | Synced p99, ms | Ack p99, ms | Server CPU, s | `backlog.yaml`, edits a CPU-second |
|---|---|---|---|---|
| `2991079` | 224; 164; 100 | 105; 76; 50 | 745; 742; 778 | 90,700; 83,800; 98,600 |
| `c8a2e43` | 188; 163; 412 | 89; 79; 226 | 743; 757; 749 | 105,000; 96,000; 91,400 |

## The first pass

This section, and those down to [the changes since](#between-the-passes), are of `f6fe40d` or earlier.

None had a violation. All but the doubled one applied about 2 million edits for each node. Times are in milliseconds.

| | Commit | Synced p50 / p99 / slowest | Ack p50 / p99 | Longest stall | Edits a CPU-second | Fold paid after |
|---|---|---|---|---|---|---|
| The baseline, on 6 nodes | `89067d3` | 90 / 350 / 2,020 | 43 / 140 | 351 | 6,216 | 31 s |
| Forwarding, before pacing | | 114 / 580 / 2,490 | 45 / 186 | 494 | 7,126 | 47 s |
| **Steered** | `461e6f1` | 32 / **168** / 1,040 | 7.5 / 44 | 285 | 7,313 | 45 s |
| A node killed at 60 s | `461e6f1` | 33 / 193 / 2,200 | 7.8 / 57 | 2,120 | 7,208 | 44 s |
| Doubled: 123 million edits | `461e6f1` | 73 / 510 / 2,590 | 25 / 199 | 1,500 | 9,964 | 87 s |
| 10 nodes | `461e6f1` | 34 / 162 / 1,120 | 8.6 / 66 | 182 | 7,057 | 54 s |
| TLS everywhere, 60 ms to devices, disks of 125 MiB/s and 3,000 IOPS | | 681 / 1,130 / 2,130 | 72 / 213 | 555 | 7,092 | 82 s |
| Forwarding, which is the default | `c1d1f46` | 59 / 303 / 2,980 | 26 / 135 | 411 | 6,562 | 78 s |
| Every device on version 5 | `c1d1f46` | 40 / 224 / 1,330 | 9.5 / 76 | 476 | 6,728 | 70 s |
| Every device on version 1, 14/15 of the fleet | `c1d1f46` | 45 / 226 / 1,630 | 11 / 85 | 565 | 6,498 | 76 s |
| The same again | `c1d1f46` | 36 / 195 / 1,000 | 8.4 / 71 | 473 | 6,342 | 79 s |
| 6 nodes of 2 cores | | 274 / 4,500 / 9,770 | 120 / 758 | 1,400 | 9,119 | 95 s |
| The same, with [background work](background-work.md) paced | `a693301` | 92 / 842 / 4,150 | 35 / 330 | 519 | 11,751 | 64 s |
| And again, on the data that it left | `d394a1c` | 110 / 1,300 / 8,880 | 37 / 668 | 1,200 | 11,057 | 95 s |
| 60 nodes, each also a generator: 360,000 devices | `f6fe40d` | 73 / 383 / 2,520 | 21 / 176 | 713 | 7,681 | 72 s |

- **The 60 nodes shared their machines with the generators**, since no more could be had. Their acks are slower, probably for that reason.
- **Translation costs the storm nothing that we can measure.** Servers store edits as they were written, and devices
  translate. The 3% to 6% between versions 1 and 5 is about what the smaller load explains. The two runs on version 1 each lack one
  generator's report, though it may have sent some load.
- **The generators were not the limit.** Each used about 0.9 of its 4 cores and at most 4.2 GB, and was 2 to 8 ms
  late at p99 (14 ms before pacing).
- **A server used about 1.5 cores and at most 3.1 GB**: 1.8 cores when doubled, and 2.9 while folding afterwards. CPU is counted until folding is paid.
- **Folding is put off.** A storm's edits are durable, readable and delivered at once, but are merged into records
  afterwards. In these runs live traffic stopped with the storm, so the fold had the machines to itself.
- **Other people's edits wait.** At this load they reach a device in about 0.3 s, and 0.9 s at p99, because
  [fan-out is paced](packets.md). That is the price of the quick acks.
- The kill came before elections were [made immediate](fault-testing.md#the-long-stalls-had-two-nodes-out) for a
  process that has died. On 10 nodes since, the stall was 0.72 s.

## Steady

At 40,000 edits a second, acks took 7.6 ms at the median and 48 ms at p99. Forwarding was not run alone, but its storms'
warm-ups had a p99 of 45 to 154 ms in each second, so **this target needs `--steer`**.

## Long offline

![Throughput stays near 2.5 million edits a second for 30 s, and then has a long, thin tail. Live acks take seconds at p99 meanwhile.](../docs/images/long-offline.png)

A migration lands, and then 45,000 devices return in 30 s with 90 million edits. It was run twice, and the plot is of the second.

| | First | Second, at `f6fe40d` |
|---|---|---|
| Devices returning | 41,953: a generator's machine was lost | 45,000 |
| Log kept for each space | 1 MiB | 16 MiB, the default |
| Edits applied, and the best rate a second | 87.9 million; 2.7 million | 96.0 million; 2.8 million |
| **Drained in** | 96 s | **179 s** |
| Synced p50 / p99 | 0.3 / 66 s | 0.4 / 114 s |
| Live ack p99 / slowest | 2.0 / 20 s | 2.4 / 51 s |
| Longest stall | 8.6 s | 10.6 s |
| Generators late at p99 | 59 ms | 16 ms |
| Violations | **1, an incomplete history** | 0 |

This overloads the cluster, and live users feel it. Nine tenths of the edits are in after 40 s, but in the second run some 600
devices then made little progress for a minute. [We have since found why](slow-nodes.md), and mended it. One machine was losing 35% of its time to its host, and the servers had not finished folding the load when it began.

In the first run, the checker's copy of the logs missed part of one of its 70 sampled spaces, so that space could not be replayed
through the reference translator. Every other check passed. By reasoning, a backlog outran the copy, since so little log was kept.
That is why the second run has the default. Its checks were the same.

## Rollback

With 10 million edits written under the bad version 6, and under load, its rollback was on all 30 nodes in 215 ms and on every
connected device in 419 ms. Version 7 took 433 ms. Late backlogs applied, and there was no violation.

A first attempt was stopped in its warm-up. We had started it while the run before was still restoring its deleted records, and the
checker rightly reported those as edits that nobody had made. In the second attempt, 27,527 of
its 30,573 rejections were of records that earlier runs had deleted, which were looked up and not found in its own log.

[On three nodes](rollback.md), every record was then checked at every version. There the rollback took 53 to 91 ms after
100,000 edits, and 110, 125 and 1,170 ms straight after 10 million. Once those were folded it took 76 ms.

## When machines fail

Under load, with no violation. The clusters that lost power held only 1.8 million records. [The journal](drills.md#on-real-machines) has the details.

| | Slowest ack |
|---|---|
| Power lost on one node of 10 | 1.7 and 1.8 s |
| Power lost in a zone | 3.1 to 3.5 s. When it returned, 1 s in one run, and 12 and 14 s in two, which is [now mended](returning-nodes.md) |
| Power lost everywhere, for 5 s | 17 s and 24 s; since then, on 6 nodes, 15 s |
| 14 of 30 nodes killed, for 10 s | 31 s |
| A node destroyed, then replaced | 14 s for its own devices, which then gave a silent node 12 s, and now give it 5; 1.7 s for its shards |

## Between the passes

The first pass left three things unexplained. Each was brought about again on 6 servers at a fifth of the scale, traced, and changed.
Each figure is one run, with no violation.

| | Before | After |
|---|---|---|
| [Long offline, with one slow node](slow-nodes.md): drained in | 80 s | 47 s |
| Its synced p99 | 58 s | 13 s |
| Its live ack p99, and the slowest | 2.2 and 9.4 s | 0.36 and 1.6 s |
| [A zone returns](returning-nodes.md#on-real-machines): the worst second's ack p99 | 21 and 0.6 s | 0.26, 0.41 and 0.20 s |
| [Steady](background-work.md): a compacting node's acks over 20 ms | 1 to 76% | 0 to 3%, on a quiet host |

One host that steals a third of its machine's time then set the steady p99, at 54 ms. Such a node now [gives way](slow-nodes.md#ask-the-kernel), and on the same
machines it was 20 ms. Leaders are also [spread by traffic](leaders.md), and [folds go in order](sweeps.md).

### On 10 nodes, at `8d3d718`

A third of the fleet, with 30 million records really loaded, 5 generators and `--steer`. One run of each, in this order, and none had a violation. One to three hosts were stealing throughout.

| | Synced p50 / p99 / slowest | Ack p50 / p99 | Longest stall | Edits a CPU-second | Fold paid after | |
|---|---|---|---|---|---|---|
| Steady | | 8.8 / 36 | 170 | | 4 s | Met. Aim missed |
| Storm | 47 / 182 / 1,080 | 11.5 / 50 | 340 | 8,786 | 27 s | Aim met |
| Doubled | 102 / **8,590** / 29,840 | 29 / **975** | 10,380 | 12,769 | 65 s | 87% of its best: met, aim missed |
| A node killed at 60 s | 38 / 238 / 1,070 | 9.4 / 62 | 723 | 8,369 | 50 s | Both aims met |

An edit of the storm took 114 µs, where it had taken 142 on 10 nodes. A server used at most 3.3 GB, and the generators under a third of their cores.
**The doubled storm was far worse than on 30 nodes.** Three of the ten had given way, and went on resting while the rest were overloaded. Heirs now hand shards back, and in the last pass one node of 30 rested.

Two trade-offs were tried later, on local nodes only. [Taking turns](fairness.md) between groups and spaces cut the synced p99 of a hot
depot's neighbours from about 3 s to 0.2. [Compressing each message](compression.md) halved the wait on a slow link but cost CPU, and has since been [replaced](performance-of-0.1.md#on-a-slow-link).

## Off the cluster

| | Target | Measured | |
|---|---|---|---|
| Go: a record written at version 1, read at 5 | 3 times a read at 1 | 1.7 times | Met |
| A field with no lens, across 52 versions | As across 1 | Go 794-898 ns against 747-806; TypeScript no slower | Met |
| TypeScript: edits through 5 lenses | 300,000 a second | 916,000 to 992,000; [on Fernhollow's record](sdk-margins.md), 342,000 to 410,000 | Met in four runs of four. The worst single sample was 236,000. Merging and marked fallbacks have since cost about a quarter: on one busy machine, in turn, Fernhollow's record gave 305,000 to 374,000 against 444,000 to 475,000 before |
| First download of 5,000 records | Faster than both | 209-227 ms; Jazz 2 439-474; PouchDB 1,771-1,902 | Met |
| Cold open, and offline upgrade | 300 ms | 180 and 207 ms; [with two photos a record](sdk-margins.md#the-cold-open), 209 to 273, and 168 to 229 | Met in all 56 opens. On a busy machine, one of 56 took 353 |
| SDK core, minified and gzipped | 40 KB | 34.9 KB then, and [more now](performance-of-0.1.md#on-a-slow-tablet) | Met then |
| 6,000 idle connections | 300 MB | 229 MB; 265 with TLS | Met |
| [HTTP reads](http-reads.md) of one record, a CPU-second | | 5,300 at version 1; 6,100 at version 5 | |

[Against PouchDB and Jazz 2](peers.md), one node applied 94,000 backlog edits a CPU-second, PouchDB 6,900 to
7,500, and Jazz 1,900. [Against the baseline](baseline.md#now-against-then), timed in turn, server CPU fell by
34%, synced p99 by 43% and ack p99 by 56%. Delivery to other devices became 1.8 times slower at p99.

## Sizing another fleet

One node of 4 cores and 16 GB met the targets with each of these, all at once. Take the largest count that they give you.

| For each node | |
|---|---|
| Connected devices | 6,000 |
| Live edits a second, each delivered to about 14 devices | 1,300 |
| Edits a second in a storm | 17,000. Twice that still held; at five times, live acks took seconds |
| Records of 500 bytes, before their 3 copies | 3 million, which took about 8 GB of disk |

Live edits are the dear ones, since each is its own packets: a node spends 1.3 to 1.5 cores on its 1,300, and about 0.2 more on the storm.
After a storm, allow a CPU-second of folding for every 20,000 edits. Halving the cores makes the storm 5 to 8 times slower at p99, so do not
size closer than this. Add enough that the rule still holds with a zone gone.
