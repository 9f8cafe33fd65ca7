# The national fleet's tail

## The question

Why are the national fleet's last devices last, with no fault, with a zone killed, and with a zone cut off? [The customer's fleet](the-customers-fleet.md) has neither hot crews, nor slow links, nor fields that merge, and a third of the load.
A process may open 20,000 files on these machines, so 60 nodes are the fewest of which two zones can take every device.

**They are last because the nodes are full. With a true two weeks behind it, the storm needs about 270 cores with no slack, and these machines give about 300. Nothing was lost in any run, and every device synced. Every target was missed.**

## The method

There were 60 servers of 8 cores, 32 GB and 24 GB of disk, in three zones, with TLS, auth, fsync and default settings, and 36 generators of 6 cores. A node could use 7 cores, and got about 5 at most beside the network's tunnels.
The code was that of "Record the reviews of the fixes to devices and imports". `lab/bench/machines.sh` made three runs of `national.yaml`, in turn, on the same data, each once.

1. No fault, after a true 14 days of colleagues' edits, which were 483 million.
2. No fault again. The absence was one day, and all of those devices downloaded everything. We had meant to kill a zone, and missed the moment.
3. As the second, with one zone cut off from 10 to 30 s, and another killed from 80 to 100 s. The borrowed time left room for only one more run, so the two faults share it.

[Earlier runs](where-the-time-goes.md) were easier: they had a day or two of absence on fresh records, and their devices all knew their leader. One thing is easier now: seven in eight updates of the sum are increments, which need no base and open no conflict. So no figure here is a fair pair with those.
The short cuts that remain are [the fleet's own](../lab/fleet.md#what-is-easier-than-in-the-field). Also, no real SDK rode along, and slow links were lifted at 140 s. That cut short 2,127, 5,086 and 28,472 of the 40,000 devices on them.

## Where the time went

**The limit** is 120.4 s: the two minutes in which devices arrive, and one return of 0.35 s. The 196 million edits at their floor of 26 µs are 35 s of 144 cores, so computing need not add to that.

| | The limit, or the target | No fault | No fault, again | A zone cut off, and then one killed |
|---|---|---|---|---|
| **Until the last device had synced** | 120.4 s | 305 s | 213 s | 362 s |
| A server's last device on a good link: half of them; 90%; the last | | 135; 160; 230 s | 168; 198; 213 s | 290; 308; 362 s |
| A server had folded everything | | 230; 246; 262 s | 244; 260; 278 s | 366; 394; 424 s |
| **The outage, on good links: typical; 90%; slowest 1%** | 0.35 s; p99 1 s, or 3 with faults | **1.0; 3.9; 14.5 s** | **5.1; 33; 66 s** | **100; 176; 228 s** |
| The typical one waited for: a socket; verdicts; its turn; changes | | 0.25; 0.44; 0; 0.32 s | 0.3; 3.2; 0; 1.6 s | 5; 49; 21; 25 s |
| The slowest 1% waited for the same | | 1.6; 8.9; 1.4; 9.6 s | 0.8; 30; 22; 27 s | 10; 82; 101; 49 s |
| Away or empty: typical; slowest 1% | p99 5 s | 2.1; 23 s | 9.3; 70 s | 115; 243 s |
| Hot crews | p99 3 s | 4.0; 46 s | 10; 82 s | 146; 266 s |
| Beside a hot crew | p99 1 s | 1.05; 13.8 s | 4.8; 48 s | 64; 195 s |
| Devices on slow links that were within their limit | 99% | 88% | 55% | 13% |
| Cores for live edits alone | 17 | 141 | 150 | 196 |
| CPU for an edit in the storm's first minute | 26 µs | 163 µs | 198 µs | |
| **The servers' 480 cores, until 90% had drained** | | | | |
| Nodes computing; nodes in the kernel | | 205; 49 | 226; 48 | 232; 48 |
| The tunnels, and whatever else ran beside the nodes | | 88 | 88 | 84 |
| Taken by the hosts; idle for a disk | | 13; 5 | 13; 5 | 12; 4 |
| Idle otherwise, of which about 70 were never seen in use | | 120 | 100 | 100 |
| Threads of nodes that were ready and had no core | | 120 | 145 | 149 |
| MB a second: sent; written; read | | 3,848; 5,824; 249 | 3,892; 6,204; 1,218 | 2,715; 4,713; 1,474 |
| Shards that the planner moved for load, in the two minutes | | 225 | 237 | 67 |
| Generators were late, at p99 | | 0.06 s | 0.06 s | 0.06 s |
| **Edits found in the logs, in millions; violations** | | 687; 0 | 245; 0 | 261; 0 |

In the last two runs, 1,996 and 1,464 edits were checked only by their verdicts and the length of their logs, since every follower had taken a snapshot past them.

## Why the last were last

**With no fault: more work than the machines had cores for.** The nodes used 260 to 300 cores throughout, and decided 1.6 million edits a second, which is just what was offered. The median server's whole machine was nearly as busy as the busiest one's.
The p99 was 6 to 12 s for the first 70 s, and 18 to 27 s after that. We kept no profile of that period. Four nodes had over a third of the slowest 1%. Each used all that its machine gave, and one of them also lost 1.4 cores to its host. Their takers were nearly as full, so two moves a second did not help.
It is no longer the instrument: less the generators' lateness, the p99 is 12.7 s. It is no longer hot crews either. Their p99 was 326 s, and the crews beside them do no worse than others.

**The second run shows that the first was on the edge.** An edit cost a fifth more, so the nodes decided 1.4 million a second, and the queue grew for the whole two minutes. Reading records rose from 18 µs an edit to 29, and the collector from 16 to 24. The disks were read five times as much.
A node had 7 to 10 GB free, so its scratch file was held to about 5 GB. But it missed there only a fifth more often, 510 times a second against 420, so that is not the whole cause.

**With faults: two zones of these machines carried only the day's edits and an eighth of the backlogs.** While a zone was away, the survivors gave 320,000 verdicts a second, whether it had been cut off or killed, against 1,630,000 offered. So we saw no wait that is peculiar to a cut.
Between the faults the whole cluster gave 820,000, and after them 1.3 million. The queue from the first fault had not drained when the second came, so this run cannot say what either costs by itself.
**It was also in trouble before its first fault, and we have not traced all of that.** Live edits alone took 196 cores, the scratch file missed three times as often as in the first run, and the planner moved 99 shards in the 70 s before the cut. Each move makes a node read a shard afresh, so those may feed each other.

[Thirty nodes with a third of the load](the-customers-fleet.md#a-zone-fails) are the cleaner test of a zone. There every survivor is full for about 8 s, from handshakes and cold reads.

### Where the CPU went, with no fault

These are µs on all replicas, from 60 profiles of each phase.

| Stage | A live edit | An edit of the storm |
|---|---|---|
| Resolving, rules and decoding | 72 | 43 |
| Reading records, and keeping deputies warm | 184 | 25 |
| Marks, the log and receipts | 98 | 14 |
| Transactions, routing and the gateway | 132 | 12 |
| Handshakes | 29 | 5 |
| Feeds, downloads and devices' sockets | 184 | 17 |
| Links between nodes | 51 | 7 |
| Raft, its log, applying, folds and compactions | 130 | 16 |
| The collector, the scheduler and the rest | 187 | 25 |
| All | 1,066 | 163 |

## What each change gained by itself

| Change | Gain | How it was measured |
|---|---|---|
| [Dialling the deputy, and spreading deputies](a-lost-zone.md) | A cut zone's p99 went from 5.4, 1.8, 1.7 s to 1.1, 1.0, 1.1 | Three pairs on a quiet machine, for the changes together. Each alone has only counts |
| [Hot spaces' brakes, folds and trimming](hot-crews-at-their-pace.md) | `hot-crew-merging` went from 7.6, 4.6, 5.1 s to 3.6, 3.6, 3.5 | Three pairs on a quiet machine |
| [Beats](beats.md), which we kept | 448 to 468 µs for a live edit, against 491 to 508 without | Three pairs on a quiet machine |
| [Fewer wake-ups](wake-ups.md) | About 7% of a live edit, on four cores | Three pairs on a quiet machine |
| [One rule for leaders](one-rule-for-leaders.md) | **None that we could measure:** a p99 of 3.9, 0.82, 0.93 s became 1.1, 0.65, 0.97. In its simulation, a queue's p99 went from 9.6 s to 1.6 | Three pairs on a quiet machine, at a load that needed few moves |
| [Keeping tails across a new version](bugs/a-new-version-stalls-live-edits.md) | No stall at a publication, where there had been one of 7 s | Two runs on 30 nodes, which are no fair pair. See its page for small nodes |
| [Asking a record's ledger before a repair](repairing-a-part.md) | About 5% of a node's CPU after a rollback | One pair on a busy machine |
| [A cheaper generator](a-cheap-fleet.md) | 81 s of CPU fell to 51, and lateness from 69 ms to 5 | Three pairs on a quiet machine |
| All the server's changes, on [the slice](fifth-speed-results.md) | 1 to 3% of an edit's CPU, which is within the noise | Three pairs on a quiet machine |

## What stands in the way

| Target | What stands in the way | The measurement |
|---|---|---|
| p99 1 s on 144 cores | The cost of an edit. The day's live edits alone take all 144, and the storm 270. No stage is much over a quarter of either, so no one change would halve it | The table above. With twice its cores, the slice has a p99 of 0.56 to 0.59 s |
| The same, as data ages | Records with a history are dearer to read and to resolve, and disks of 24 GB leave too little for the scratch file. We could not try larger disks | 163 µs, and then 198. On one node, a true two weeks [doubles a return's CPU](a-cheap-fleet.md) |
| Away or empty: p99 5 s. Slow links | The same queue. An empty tablet, which needs no verdict, typically took 1.7 to 2.1 s in all three runs | The waits above |
| Hot crews: p99 3 s | Their links, before any queue. After two weeks the pages alone are 8.8 MB, or 3.5 s at 20 Mbit | [A hot crew alone](hot-crews-at-their-pace.md) |
| A zone fails: p99 3 s, and 10 s for the slowest | Two zones need the cores for the whole storm, and for a third of all devices to shake hands | 320,000 verdicts a second from 40 nodes. Nine nodes with room meet the target |
| Every node restarts in turn | It has not been run at this size | |
| A live edit: 280 µs. A storm's: 55. Folding: 35 | Small packets and wake-ups, and [the stored format](batches.md) | 414 to 465, 87 to 101 and 59 to 74 µs on the slice |

## What we got wrong

- **We set out to cut a tail, and found that our load had been too light.** On fresh records the cluster had room, and the tail was a few nodes'. On aged ones every node is full, and only cheaper edits would help.
- **We spent a whole run by accident.** We were making the first run's tables, on a crowded machine, when the second reached the moment for its fault.
- **Runs on the same data are not repeats.** Each left the next one fuller disks and longer histories.
