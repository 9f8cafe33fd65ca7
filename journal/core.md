# A core without I/O

> **Measured on earlier code.** The design stands, but a live edit's CPU [has since fallen](live-edits.md) to half of the old server's.

## The problem

A live edit cost about 900 µs of CPU, where a bare loop on etcd's Raft library did the replication and the delivery for 220. [Dragonboat](engine.md) was dormant, brought a second Pebble, and could not
replay a failure. The fence was enforced from outside it, by a type with 104 methods, and five mutants together passed all our short tests.

## Two designs

1. **Tune what we had.** Entry slices of 8 rather than 512, a millisecond of timer slack, and a 2 ms group commit. That is commit `86edc7e`.
2. **A core of our own** on `go.etcd.io/raft/v3`, with one loop and one log.

`go run ./lab/bench/node live` timed them in turn on a quiet machine, three times each: three nodes of two cores, 18,000 devices and 4,000 edits a second, with every edit checked. The two
Dragonboat rows were built on the commit that added this benchmark to the old tree.

| | µs of CPU for an edit | Ack p99, ms | Delivery p99, ms |
|---|---|---|---|
| Dragonboat, as at `073fe4a` | 1,126 to 1,167 | 16 to 21 | 1,012 to 1,016 |
| Dragonboat, tuned (`86edc7e`) | 736 to 882 | 16 to 22 | 1,020 |
| **The core** (`35c62ea`) | 815 to 864 | 30 to 34 | 29 to 33 |

So on CPU alone the tuned engine did as well as the core. But it held changes for a second, so that several shared a write to a device, and the core's row holds them for 5 ms. An earlier trial put the price of not holding them at about
a quarter more. The rows also differ in more than the engine, since storage, sockets and quotas changed between those commits. We kept the core for what the table cannot show. It replays from a seed, which [found a loss of
acknowledged writes](#what-the-long-runs-found), and it can [demote a voter](demotion.md) safely.

### Why it is not half

The target was half of the old figure, about 570 µs on that machine. **We missed it.** We had expected replication to be the cost. In a profile of the core, it no longer is:

| Part of a node's CPU | |
|---|---|
| Writes to devices: 14 an edit, nearly all inside the kernel's TCP | 31% |
| Applying the edit on each of three replicas. Half of that is inserts into Pebble's memtable | 24% |
| Raft, the loop, the log and the links between nodes | 15% |
| Reading, validating and answering the edit | 14% |
| The scheduler, the collector, the feed and the benchmark's own reads | 16% |

What is left to gain comes from waiting, so that more work shares each wake-up. These are single runs, two at a time on the quiet machine. Two runs of the defaults gave 799 and 872 µs, so only differences of over a tenth mean much.

| Longest wait for company, ms: loop, sync, link to a peer, change to a device | µs | Ack p99 | Delivery p99 |
|---|---|---|---|
| 1, 2, 1, 5 (the defaults then) | 799, 872 | 23, 42 | 24, 39 |
| 1, 2, 1, 5 with `GOGC=400` | 855 | 21 | 22 |
| 1, 2, 1, 25 | 862 | 42 | 54 |
| 1, 2, 1, 60 | 778 | 26 | 75 |
| 1, **6**, 1, 5 | 735 | 22 | 23 |
| 3, 5, 2, 5 | 723 | 31 | 32 |
| 5, 5, 5, 5 | 700 | 53 | 52 |
| 3, 5, 2, 65 with `GOGC=300` | 647 | 27 | 86 |
| 5, 5, 5, 50 with `GOGC=300` | 614 | 38 | 82 |

Even the last row misses half, and it spends nearly all of the 100 ms that delivery is allowed before a real network has added anything. We took only the longer wait for a sync, which showed no cost in latency. It is 5 ms,
and falls back to 2 while backlogs arrive. Timed in turn again, an edit then cost 758 to 794 µs against the old engine's 1,111 to 1,188, which is 0.71 of it. Ack p99 was 17 to 18 ms, and delivery p99 20 ms.
We did not time the storm with and without that change.

The next gain would be fewer keys for each edit, by keeping a writer's progress and a shard's applied index in memory until a flush. That is reasoned, and was not built.

## How Raft is driven

etcd's library can write to storage asynchronously, but then it has its own idea of what is stable, of what has been applied, and of when a change of members takes effect. We need to decide all three.
So it runs synchronously over a log in memory, and the core holds back each vote and acknowledgement until the disk has caught up. That has a consequence that we came to lean on: Raft holds nothing that the
log does not, so it can be thrown away and started again at any moment. Stepping down, taking in a copy of the state and learning of a change of members are all that one call.

It is never ticked. The core has its own timers, with its own random numbers, so a seed replays without touching `crypto/rand`. Reads are ours too, about 100 lines. The library confirms a read with a heartbeat, whose answer makes it send a lagging follower
its missing entries again, and that was [the stall of a returning zone](returning-nodes.md).

We use 3.6. In 3.7 every field of a message is a pointer, which by our reading costs several allocations a message, and its one fix is to those reads.

## Heartbeats

| | |
|---|---|
| One for each group, as before | By arithmetic, 12 replicas a node send 160 messages a second, each through the whole engine |
| Let an idle group sleep | Reasoned: needs a protocol for waking, and another for a follower to learn that a sleeping leader has stepped down |
| **One for each pair of nodes, with a few bytes for each group** | Built. Raft is stepped only if those bytes are news. They also carry what transfers, promotions and readiness used to ask for in calls of their own |

An idle node with 6,000 connections uses 0.035 cores, and 0.037 with TLS, in one run on a busy machine. That benchmark also showed 143 KB of heap for each connection, where it had once shown 10. A connection's queue kept an empty
substring of its last download, and with it the whole buffer. With that mended, each takes 15 KB of resident memory, or 24 with TLS.

## The log

One log for the node, in [plain files](../internal/replication/wal/wal.go).

| | |
|---|---|
| Pebble, as before | It writes each entry twice or more, and needed [several guards](latent-damage.md) against damage that it passes over |
| Files of a fixed size, written in place | Reasoned: the cheapest sync, and a file that is cut short shows. But each byte is written twice unless files are reused, and a flipped bit would mostly land in padding, which weakens the fault suite |
| **Appended files, and their length in a second file** | Built. [Lost files](lost-files.md) has why that second file need not be synced |

The node keeps its newest bytes, whichever shards they are of. A limit for each shard would have let one quiet shard pin every file, or else have had its entries copied forward all the time. Only a group that *cannot*
be trimmed, for want of a quorum, is copied forward.

## The simulator

[It](../lab/sim/world.go) was written before the host, and the core was debugged in it. Real processes then passed the fault suite at the first try. It found:

- A slip in Go's order of evaluation, so that nothing was ever committed (every seed).
- **A copy of the state that never caught up.** The leader had trimmed past it by the time that it arrived, again and again (19 of the first 143 seeds). With a large shard in a storm that would have been real. A leader now spares
  what a live follower needs.
- A founder that crashed between storing the map and beginning its logs looked like a lost disk (7 of 600).
- A follower that had been paused rejected hundreds of messages at once, and the library answered many of them with the same entries (seed 276).
- [A hole in P14](demotion.md#evidence) (seed 9,251).
- Beyond the fault model: when both voters of a shard with a demoted replica lost entries, they used a term again, and the third then took their history for its own. A replica that starts without hearing
  from everybody now leaps to a random term, so that the two can be told apart.

It missed one bug that [the audit](audit.md) found on real processes. After `cluster abandon`, a replica kept asking for a copy of the state while it set its log aside, and so never finished. Simulated
runs had stayed within the fault model, and in the one story that did not, setting a log aside took no time. A run in four now ends by losing too many disks, and the operator's command must bring the cluster back.

### What the long runs found

The first long run failed about one seed in 370, on `35c62ea`. The 200 seeds in `make test` had shown none of this, and the mutants had seemed to be caught better than they were: one was "caught" by a seed that failed without it.

| Seed | What happened | The cure |
|---|---|---|
| 119,736 | **Acknowledged writes were lost, with one bad disk.** A single node became five. One newcomer copied a state from before that, in which the group has one voter, and crashed. The first node then lost its disk, heard from that newcomer first, took itself for the only voter, and led | While the logs name one voter, the fence also asks the voters in the map |
| 185,829 | A heartbeat was held up until its follower had lost its disk and its leader had stepped down. It said that entries were committed which the follower no longer had, and Raft panicked. With an old disk it could have committed the wrong ones | A heartbeat gives that entry's term too, and counts only if the follower holds it |
| 1,038 | A moved replica was removed and deleted its log. Every voter then crashed before storing that commit, and the fence waited for the deleted one for ever | A member is a learner for one entry before it is removed |
| 1,194 | A split finished while one of the new shard's replicas had no log yet. One lost disk then made a "quorum of empty disks" | A split freezes nothing until every voter of the new shard has a log |
| 2,324 | The first replica of a new shard was damaged before any other had copied it | It rebuilds its state from its own log |
| 4,183 | A leader with an old map promoted a copy that the new map had given up, and the move never ended | Only the map's voters are promoted |
| 101,225 | After an unsafe recovery, the only sound replica's state was ahead of its commit index, so it offered nobody a copy | A floor that falls to nothing is lifted like any other |

With those mended, 100,000 seeds broke no promise of safety, and five stalled:

| Seed | What happened | The cure |
|---|---|---|
| 170,269 | A new member with a slow disk was promoted before it had synced anything, and crashed. It then counted as a second lost disk | A member is promoted only once it has acknowledged an entry |
| 139,397 and two more | After an unsafe recovery, the best log was from before its voters had moved, so no quorum of them existed | That replica takes the voters in the map |
| 131,107 | The simulator took the cluster for whole while a demotion was waiting to be committed, and killed another node | It waits for that change. Our first cure hid such a voter in `cluster status`, which told operators too early that they could restart a node, and a test caught that |

Two failures were the simulator's own mistakes. After an unsafe recovery it still took a gap in its client's numbers for a violation, though the writes in the gap had been given up (seed 784). And once it waited for a write that its
client had never made (seed 104,641).

### The five mutants

These had once passed all our short tests together. [`mutate`](../lab/sim/mutate/bugs.go) plants each one's equivalent in the core, among 22.

| Then | Now | Caught by |
|---|---|---|
| The revision of the members is not checked | `own-members-trusted` | Seed 11 |
| The floor is lowered on an incomplete round | `floor-lowered-early` | Seed 4 |
| The order of asking is dropped | `one-round` | The story `destroyed_disk` |
| A copy from a broken replica is completed | `broken-copy-completed` | Seed 650 |
| Probes are not throttled | `probes-not-throttled` | Seed 10 |

At `bf3987a` we ran those 100,000 seeds again, and 10,000 more with the heavier load of the seeds from 1,000,000. None failed.

## From one node to three

A group with one voter cannot be made safe against its own old disk: nothing on that disk says that there is anybody to ask. So the fact has to come from outside the disk, and the seeds on the command line are the only
such thing. A single node that is restarted with seeds appends the new voters to each of its logs itself, in one write with the new map. If the seeds already have that cluster's map, the disk is an old one, and its logs are dropped.

The price is that a shard waits until one new node has copied it. Adding the others as learners first would keep it serving. But then, for minutes, there would be a disk that has seeds, has one voter and is current, and a copy
of it could not be told from the real one.

## Upgrades

We first meant each link to agree on a version. But a command goes into a log, and is read later by replicas that were never on that link. So a link only checks that its two ends have some version in common, and the
map has the one number that matters: the newest version that *every* node speaks. A release may use what it adds only once that number has reached it. Until then any node can go back.
