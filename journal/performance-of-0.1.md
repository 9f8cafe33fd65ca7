# The first core's figures

> **Replaced** by [the second core](the-switch.md). These are the figures that the manual of release 0.1 gave, in its words, so "now" means that release. [Performance](../docs/performance.md) has the present ones.

The job that matters is the reconnect storm. Fernhollow's 180,000 devices make
40,000 edits a second, and then 60,000 of them return from an outage with 57 million more, written on five versions of the schema.

**At `f3544b1`, twelve nodes of 4 cores took in that storm as fast as it arrived, and lost nothing.** Half of the returning devices were synced within 0.1 s of their first attempt, and 99% within 0.52 s, where the
target is 1 s. But those nodes had little CPU to spare. They missed the targets for an ordinary day's latency, and missed by far when a quarter of the fleet downloaded everything at once, or nodes restarted during the storm. So [use more of them](#sizing-a-cluster).

![Four plots of two storms on twelve nodes. Both apply about 500,000 edits a second. In the latest, live acks take about 100 to 400 ms at p99, where the first took 1 to 4 s. Up to 130 devices are catching up, where the first had 4,200. The servers use about 19 cores.](../docs/images/storm-twelve-nodes.png)

## What the fixes for correctness cost

The other figures on this page are from `343d60c` or earlier, but for the size of the SDK. [The fixes since then](bugs/README.md) have cost some speed, and nothing has been run on real machines since. This is
`fleet run lab/scenarios/small-storm.yaml` on a quiet machine of 32 cores, three times on each commit in turn. It gives the median and the range. No run had a violation.

| | `343d60c` | `4e60632` |
|---|---|---|
| Time to synced, p99 | 81 ms (78 to 86) | 120 ms (120 to 132) |
| Ack, p99 | 36 ms (35 to 36) | 38 ms (37 to 39) |
| Delivery, p99 | 45 ms (43 to 45) | 85 ms (83 to 85) |
| The servers' CPU | 44 s (40 to 48) | 56 s (52 to 56) |
| Bytes down for each returning device | 63,500 | 67,800 |

That storm has no long racing backlog to one array. [One fix](bugs/change-goes-to-an-item-added-in-the-same-backlog.md) makes those slower: on an overloaded machine, 600 edits that add and remove items
of an array of 150 in turn took 53 s to sync in place of 28 s, and the next read took 11 s in place of 2.5 s.

## On real machines

The servers were 12 virtual machines in three zones, each with 4 cores of an AMD EPYC and 16 GB. They had default settings, auth and fsync were on, and 90 million records were really loaded.
Twelve more machines of 8 cores played the devices. Each row is one run, and every edit was [checked](../lab/fleet.md#what-is-checked), except in the 15-minute run. No checked run had a violation.
"Near" means work in progress, which differed a little from that commit.

| | Code | Target | Measured | |
|---|---|---|---|---|
| Storm: time to synced, p99 | `f3544b1` | 1 s | 0.52 s. The slowest took 4.3 s. The two runs before gave 0.47 and 0.55 s | Met |
| Storm: live ack, p99 | `f3544b1` | 250 ms | 217 ms. The runs before gave 185 and 241 | Met |
| Storm: delivery to other devices, p99 | `f3544b1` | 500 ms | 504 ms. The run before gave 477 | **Missed**, narrowly |
| With TLS, 60 ms to devices and a capped disk: synced p99; ack p99 | `ed8de51` | 1.5 s; 250 ms | 1.22 s; 477 ms | Met; **missed** |
| Steady: ack p99; delivery p99 | Near `dc447ba` | 50; 100 ms | 87; 322 ms. The medians were 21 and 31 | **Missed** |
| Storm with a node killed: synced p99; slowest | `52c05be` | 3 s; 10 s | 0.82 s; 11.9 s | Met; **missed** |
| Storm with a node cut off from its peers for 40 s | Near `6c6b137` | 3 s; 10 s | 0.63 s; 3.7 s | Met |
| Storm with a node frozen for 30 s, and later another cut off | Near `fe7de4e` | 3 s; 10 s | 2.0 s; 36 s. The slowest came during the cut | Met; **missed** |
| Storm with a node dead, and the others restarted in turn | Near `6c6b137` | 3 s; 15 s | 33 s; 111 s. Only five were restarted, since each took so long | **Missed** |
| Two weeks away: synced p99; ack p99 | Near `dc447ba` | 10 s; 250 ms | 150 s; 106 s. At `74441c3`, with the same downloads and backlogs but only an hour missed, 47 s; 2.2 s | **Missed** |
| The storm's rate for 15 minutes | `ed8de51` | The storm's, with level debt and memory | It kept up with 511,000 edits a second. Ack p99 rose from about 110 to about 220 ms. But folding was still not paid 11 minutes later, so we stopped it **before its final checks** | **Missed** |
| Disk for a record on a replica, after one storm | Near `d919e2f` | 500 bytes | About 460, with its history. Later changes should add about 30 | Met then |
| 100 nodes of one core, grown from 3 under load | Near `958b6ba` | The storm, in proportion to their cores | Growth worked. A storm of 54,000 devices, which is a seventh of that proportion, had a synced p99 of 4.6 s | **Missed** |

Restarts in turn and two weeks away each led to [fixes](pressure.md#what-the-runs-showed), and neither has been run in full since. The bad Monday has **not been measured** at full size, because its
set-up [did not finish](twelve-nodes.md#every-run-of-the-second-pass). Nor has this design been run on 30 nodes.

The machines were noisy: their speeds differed by up to 1.6 times, and in several runs a host took a third of one node's CPU for a while. Their network was tunnelled, which took about half a core on each, so a physical network should do better. We have not measured one.
[The journal](twelve-nodes.md) has every run, the worse ones too. It also has [an earlier design on 30 nodes](thirty-nodes.md).

## On one machine

The old server is `073fe4a`. It and the new one were timed in turn on a quiet machine, three times each, for the first two rows. The others are single runs on a busy machine.

| | Target | Measured | |
|---|---|---|---|
| CPU for a live edit, at `291c527` | Half of the old server's | 551 to 603 µs against 1,126 to 1,174, which is [0.49 at the median](live-edits.md) and 0.52 in the worst pair | Met, with no margin |
| CPU for a storm's edit, at `5f7e9e3` | Half | 51 to 55 µs against 93 to 109, which is 0.53 | **Missed** |
| Catching up on 5,000 records, near `5f7e9e3` | 1.5 MB; 2 ms of CPU | At rest, 1.28 MB and 2.3 to 3.4 ms. Two weeks of the log, 0.61 MB and 0.8 ms. In a storm that adds 1,000 records, 1.57 MB and 2.4 to 5.7 ms, or [2.3 MB and 15 ms in a space that has been through earlier storms](pages.md#catching-up-in-a-storm-again) | Met from the log. At rest, the bytes are met and the CPU is **missed**. In a storm, both are **missed** |
| Disk for a record; times written, near `5f7e9e3` | 500 bytes; 8 | 567 to 648 bytes, since a small node keeps more history for each; 3.2 | Bytes **missed**. Writes met |
| An HTTP read of one record, at `b578b2d` | 1.5 times the old server's CPU | Up to 1.5 times from the cache, and [1.9 to 4.1 times without it](http-reads.md#with-pages) | **Missed** without the cache |
| Four times the storm's rate, near `5f7e9e3` | Throughput within 10% of its best for ten minutes, with level memory | In [four minutes on starved nodes](overload.md#ten-minutes-again-and-a-queue-that-took-all-the-memory), throughput fell by 21%. Memory was level, and the cluster recovered by itself | **Missed** |
| An idle node with 6,000 connections, near `15b407d` | 0.05 cores; 25 KB each | 0.033 cores; 14 KB, or 23 with TLS. A node with a heap of over 256 MiB could then hold [a sixth more](live-edits.md#the-collector) | Met |

Near `291c527`, a live edit reached other devices in 25 to 27 ms at p99, where the old server took a second. Its ack took 28 to 37 ms, where the old server took 18 to 21.

## On a slow link

These have default settings, and were run twice at `87f383e`, on cores of their own on a quiet machine. The output of a third run was lost to a time limit. [The journal](link.md) has the design, and what went wrong.

| | Must | Aim | Measured | |
|---|---|---|---|---|
| 3,000 edits at 128 kbit and 600 ms, cut every 5 s: all of 20 devices synced in | 90 s | 30 s | 18.4 and 18.1 s | Aim met |
| Its bytes, against a steady link's | 1.5 times | 1.1 | 1.19 and 1.21 times at the median, and 1.27 at worst | Met. Aim missed |
| Storm at 256 kbit and 100 ms: synced p99 | 12 s | 1.3 times the link's limit | 10.7 s in both | Met |
| Its live ack p99 | 500 ms | | 350 ms in both, and 365 in one run on a busy machine | Met |
| Round trips to synced, with up to 200 edits | 3 | | 3, and 4 with TLS | Met |

The storm's targets were set when the fleet sent no [bases](merging.md), and at `2c7090b` that storm took 8.7 to 8.8 s, with acks of 477 to 483 ms. Real apps send them, and now the fleet does.
With every base it took 14.3 s, so devices [send only those that can be used](bases.md).

Through the same proxy, each of 20 devices brought 3,000 new records. These are medians, from a busy machine, near `0deda9c`:

| | Steady: time; KB up; KB down | Cut every 5 s |
|---|---|---|
| Shapeshift | 10 s; 93; 3 | 18 s; 115; 4 |
| PouchDB, with [its best batch](link.md#being-fair-to-pouchdb) | 103 s; 766; 108 | 230 s; 978; 175 |
| Jazz 2 | 53 s; 401; 171 | No edit arrived in 400 s; 2,650; 9 |

On the same two links and the same code, an edit of 1 MiB took 55 and 142 s, and a first download of 5,000 records took 54 and 137 s.

![Time to synced against the least that the link allows, for 40 links. Most lie between the limit and twice the limit. The squares far above it are connections of 2 s with a round trip of 600 ms.](../docs/images/links.svg)

On all 40 links the device synced, and on 31 it took at most twice the time that the link allows, in one run at `551243c` on a busy machine. The worst are those whose connections last only 3.3 round trips, which took 3 to 17 times that time. At 32 kbit that is
[the shortest connection that works](../docs/reference/limits.md#the-shortest-connection), and the 3,000 edits took 16 minutes. On the fastest links the device's own work, about half a second, is most of the time.

## The sink, photos and rules

These ran at `87f383e` on the same quiet machine, but for the rows that say otherwise.

| | Target | Measured | |
|---|---|---|---|
| [The sink](sink.md#speed) at 40,000 edits a second, from one node: lag p99; memory | 2 s; 1 GB | 0.69 and 0.57 s; 316 MB | Met |
| The same from three nodes, on a busy machine | 2 s; 1 GB | 3.1 s; 313 MB. The sink named the cluster as the limit. At `4dc4246`, on a less busy one, 1.5 s | **Missed** once. Not measured on a quiet machine |
| The small storm's synced p99, with [a photo](files.md#in-the-storm) for every 50 edits | A fifth more than with none | 90 ms against 78, and 89 against 88 | Met |
| What a photo [adds to an edit's verdict](files.md#a-shorter-queue), at the median, on a busy machine | Nothing | 19 to 42 ms, on five links | **Missed** |
| The storm's CPU with [an ownership rule](rules.md#what-it-costs) that is older than the records | Half more than with none | 52% more, in one run | **Missed** narrowly |
| The same, if the rule was published 70 s before the storm | Half more | 45% more, in one run | Met |
| The same, if it was published just before | Half more | 153% more, in one run | **Missed** |

## On a slow tablet

The real SDK holds 50,000 records. It returns with 2,000 edits of its own, and has missed 20,000. Each cell is the median of three runs of `aec47f7` on a quiet machine, in seconds, with the
longest block of the main thread in any of them, in milliseconds. The last column is one run. SQLite ran after Chromium against the same server, so its download also applies those 22,000 edits.

| | Before `0deda9c` | Chromium | SQLite | SQLite, a quarter of the speed |
|---|---|---|---|---|
| First download | 17.7 (4,900) | 2.1 (37) | 2.4 (74) | 5.5 (162) |
| The same, watching every record | | 3.1 (**104**) | 2.6 (**105**) | 9.1 (334) |
| Cold open | 2.6 | 0.41 (42) | 0.30 (37) | 0.80 (193) |
| Open after an upgrade | | 0.86 (59) | 1.1 (62) | 3.3 (214) |
| **The return** | | 2.9 (80) | 1.8 (83) | 8.0 (340) |
| Open, list every record, and show a screen of them | | 0.42 (82) | 0.34 (**110**) | 0.98 (379) |
| The same, but the app reads all 50,000 at once | | 1.0 (**894**) | 0.99 (**864**) | 4.0 (3,335) |

The targets, at full speed, are a third of the times before and no block over 100 ms. The times are met. The limit on blocks is met in the median run of every step but the last. It was
**missed** in three single runs, which are in bold. An app that reads all 50,000 records in one loop still [blocks for most of a second](long-results.md). No step meets the aim of 16 ms.
On code from before `80a4621`, Chromium at a quarter of the speed took 9.5 s to download, 1.4 s to open and 11.3 s to return.

At a quarter of the speed in Node, near `0deda9c`, and on simpler edits that all three systems can make:

| | First sync | Cold open | The return |
|---|---|---|---|
| Shapeshift | 5.8 to 6.2 s | 0.67 to 0.80 s | 7.3 to 7.4 s |
| PouchDB | 19 to 25 s | 0.19 to 0.23 s | 45 to 48 s |
| Jazz 2 | 7.8 to 10.5 s | 0.26 to 0.30 s | 13.8 to 14.8 s |

**Both open faster than Shapeshift,** which reads its whole store into memory so that reads can be synchronous. At `aa47667` the SDK's core is 145 KB gzipped, which [**misses** its target of 60](sdk-size.md). With the code for files, as the package is imported by default, it is 155 KB.
`make bench-tunnel` and `make bench-tablet` repeat these: see [lab/bench](../lab/bench).

## Sizing a cluster

In the runs on twelve nodes, each node of 4 cores and 16 GB kept up with all of these at once, with about a quarter of its time idle:

| For each node | |
|---|---|
| Connected devices | 15,000 |
| Live edits a second, each delivered to about 14 devices | 3,300 |
| Edits a second in a storm | 42,000 |
| Records of 500 bytes, before their 3 copies | 7.5 million, which took 11 GB of disk. The node used up to 5.5 GB of memory, most of it to make garbage collections rare. [It no longer does that](bugs/large-edits-slow-other-groups.md), and so needs more CPU |

Treat those as limits, and not as a plan. Eleven such nodes carried the storm when the twelfth was killed, but ten did not. We suggest at least half as many nodes again, and enough that
this still holds with a zone gone. That margin is reasoned, and has not been measured. It does not allow for [what the fixes have cost](#what-the-fixes-for-correctness-cost), which was about a third more CPU in the small storm.

Live edits are the dear ones, because each becomes a packet to every device that follows its space. Have your app [name its `home` space](../docs/reference/operations.md#steering-and-pacing), and let devices reach each node
directly: forwarding every edit made acks several times slower.

## Against other engines

PouchDB 9 and Jazz 2.0.0-beta.0 ran on the same machines as Shapeshift, on workloads that we chose. We did not measure the others.

| | Shapeshift | PouchDB | Jazz 2 |
|---|---|---|---|
| [Offline edits applied in a second of server CPU](peers.md) | 94,000 | 6,900 to 7,500 | 1,900 |
| [3,000 new records over a slow link](#on-a-slow-link) | 10 s | 103 s | 53 s |
| The same, with the link cut every 5 s | 18 s | 230 s | None arrived in 400 s |
| [First sync of 50,000 records on a slow tablet](#on-a-slow-tablet) | 5.8 to 6.2 s | 19 to 25 s | 7.8 to 10.5 s |
| Opening that store | 0.67 to 0.80 s | **0.19 to 0.23 s** | **0.26 to 0.30 s** |

The first row is from commit `8d3d718`, before records were stored in pages and fields could merge. The others are from near `0deda9c`, before the SDK [checked its whole store at each launch](long-results.md), which has made opening a little slower. All are from before [the fixes for correctness](#what-the-fixes-for-correctness-cost), which have cost some speed.
PouchDB's server was express-pouchdb, and not CouchDB.

## Large clusters

    go test ./internal/node -v -run '^$' -benchtime 1x -bench ManyProcesses

This benchmark runs 150 nodes as processes on one machine, and needs a minute and 12 GB. On 32 busy cores, near `1f785fa`:

- 120 nodes formed a cluster in 5 s, and 30 more had their share of the replicas 22 s later.
- The replicas of 5 nodes that were killed were rebuilt in 17 s, of which 10 s was the wait for `--dead-after`.

`-bench Rebuild` rebuilt a replica of 670 MB under load in 18 s. `-bench FullDisk`, which needs root, fills real file
systems. [The journal](drills.md) has the rest.

A thousand nodes have run only [in the simulator](../lab/testing.md#the-simulator), with `go run ./lab/sim/simulate -nodes 1000`. There, near `d6579a6`, 950 nodes formed a cluster of 4,000 shards, and
50 more had their share in 28 s. The replicas of 20 lost nodes were rebuilt in 15 s, of which 5 s was `--dead-after`. The map is then 1.1 MB, and each update to it travels as about 7 KB.
One round of placement took 24 ms when nothing had to move, and up to 220 ms during the moves, on a busy machine.

## Rules

A rule that checks the owner on every edit adds about half to the server's CPU for a backlog. When a new rule reads a field that no rule read before, the server must also load each record once. It does that in the background,
which took at most about a minute for 500,000 records on each node at `87f383e`. The rule is in force meanwhile. But if many devices return before then, the CPU more than doubles, so publish such a rule at a quiet time.

## Fuzzing

`make fuzz` runs the targets below. These are the counts of the last recorded runs, in which none crashed, hung or reached another space. They are from `343d60c` or earlier, but for the random sequences, which ran near `3e8837c`.

| Target | Takes any bytes as | Inputs |
|---|---|---|
| `wire.FuzzDecode` | a frame, an edit, a record | 5,000,000 |
| `gateway.FuzzConnection` | a message to a real node, beside a space that the token does not cover | 200,000 |
| `space.FuzzPull` | a cursor and a resume token | 500,000 |
| `api.FuzzRequests` | the path, query and body for an endpoint of a real node; answers are checked against the OpenAPI file | 100,000 |
| `api.FuzzEdits` | a body of edits, which are then read back | 30,000 |
| `migration.FuzzPublish`, `cel.FuzzCompile`, `schema.FuzzApply` | a migration, an expression, a catalog entry | 300,000; 200,000; 500,000 |
| `space.FuzzCommands`, `FuzzStored`, `FuzzTransfer` | a command, a stored key and value, a shard in transit | 200,000; 500,000; 500,000 |
| `space.TestRandomSequencesOfHostileCommands` | a sequence of held, rejected, late, moved and erased edits at the limits of size, on two replicas with restarts | 400 |
| `wal.FuzzOpen` | a frame of the write-ahead log | 500,000 |
| `replica.FuzzMessage` | a message between replicas | 500,000 |
| `peer.FuzzReaderSurvivesAnyFrames` | frames from another node | 1,000,000 |
| `backup.FuzzFiles` | a backup's part, and its manifest | 500,000 |
| | | **9,530,000** |

Schemathesis 4.32 was also run once, near `461e6f1`, as an admin, against the OpenAPI file. All of its 4,907 requests got answers that the file
allows, and none a 5xx. It left out profiles, `/live` and `/changes`, and could not make a body for `/restore/part`.

## Promises that long runs saw broken

| Promise | What happens |
|---|---|
| P12 | In [one fault run](fault-testing.md#final-reads-that-began-too-early), a device did not report one conflict that the record's history has, on a split field. It did report the same lost value against five of its other writes. The cause is not known, and [a search](fault-testing.md#the-conflict-that-a-device-did-not-report) has not brought it back |
| P17 | Near `cf34344`, on a machine with twice as much work as it has cores, two attacks took another group's ack p99 past 250 ms: edits of 1 MB without pause (489 ms), and `churn` (391 ms). With half that load [both stayed under 120 ms](bugs/large-edits-slow-other-groups.md). At `4e60632f`, with about three times as much work as cores, [the promise check](../lab/promises/PROMISES.md#results) saw 309 ms under edits of 1 MB, and 490 ms under its overload. None is known to stop a node |
