# Where the time goes on real machines

## The questions

[The slice](../lab/bench/slice.sh) has three nodes of one core, each of which holds every shard. It says that a storm's edit costs about 110 µs, and so that 144 cores are too few. It cannot say:

1. What does an edit cost when a node has several cores, a real network, and dozens of peers, each of which gets only thin batches? A sixth of the fleet answers that, and tries the scripts.
2. With all 600,000 devices, do the machines compute, send, wait for disks or wait for each other? How unevenly does the load fall on 48 nodes, and why are the last ones last?
3. How many cores does the full fleet need to meet its targets, with no fault, with a zone killed or silent, and with every node restarted in turn?
4. Is any acknowledged edit lost when machines lose power under load? The small cluster answers that.

A process may open only 20,000 files there, so the full fleet needs 48 nodes of 3 cores in place of 18 of 8.

## A sixth of the fleet

Nine nodes of 3 cores had 112,500 devices and 57 million records, and were offered 305,000 edits a second. Each had a virtual machine of 5 cores, since the network's tunnels take about one. Six generators had 4 cores each.
The code was that of "Add a script and a recorder for the national fleet on many machines", before this release's second round of speed work. Both runs were stopped, so their edits were not checked.

| | On 3 cores a node | On all 5 |
|---|---|---|
| Edits decided a second, of 305,000 | About 80,000 to 100,000 | About 130,000 |
| Cores that a node used in the storm | 2.3 | 2.6 |
| CPU for an edit | About 200 µs | About 180 µs |
| Cores that the host took from a node: usual; worst | 0.1 to 0.6; 2.6 | 0.1; 2.5 |

**The slice had predicted 110 µs and a late but steady drain. The real nodes did a third of the work, and one of them then slowed to a fifth of that.** We found five causes that the slice hides.

1. **Leaders never stopped moving.** Each node saw over 110 changes of leader in 13 minutes, with no fault, and sent 30,000 to 64,000 devices elsewhere. Hosts stole time from several nodes in turn, and each then gave away *all* its shards.
   One node ended with 17 of the 64 and another with none. Every move made some 1,700 devices shake hands again, and a new deputy unpack the shard.
2. **A node took its machine's idle cores for its own.** One that filled the three that it was allowed looked 30% idle, and so was given more. A container has the same effect.
3. **A slow node sent away devices whose shard it still led,** so that they shook hands with another node, which forwarded their edits back.
4. **The scratch file was too small.** It may take a third of the free disk, which was 6 GB of the 8 that it needed. So reading records was the largest stage, at 35% of a core with live edits alone.
5. **Overload wasted work.** On the worst node 1,843 transactions were under way at once, and 9,400 live pushes waited until they timed out and were sent again. Handshakes and the collector rose to half a core.

The generators were at their limit too, and dialled 300 ms late. They need 8 cores for 18,000 devices.

The first three are mended in placement and the gateway. A node with steal now gives up a shard only if the taker would then be less burdened than it is, where a burden is a load divided by the share of time that the host leaves.
That reverses [an earlier choice](slow-nodes.md#ask-the-kernel), which cut a quiet cluster's slowest acks from 54 ms to 20. A storm needs every core, and matters more.

## Power cuts under load

The same nine nodes had 12,000 devices, of which a third returned with their backlogs. One node lost power, then two in different zones together, and then all nine, twice. Writes that had not been synced were dropped each time.
All 4 million edits were in the log once, and no check found a violation. The longest stall was 13 s, of which the machines were off for 5 to 8.

## The whole fleet

All 600,000 devices and 301 million records were on 48 nodes in three zones, with TLS, auth and fsync, and with 36 generators of 6 cores. Each node had a virtual machine of 5 cores, and 24 GB of disk. The network's shortest round trip was 3 ms.
`lab/bench/machines.sh` made both runs, one after the other on the same data. Two weeks away was two days of colleagues' edits in the first and one in the second, and half of those devices downloaded everything.
The second had the fixes for overload, 4 cores a node in place of 3, and leaders that moved only at 60% of steal. **Neither was going to drain within its limit, so we stopped each after about 195 s, and their edits were not checked.** No edit was rejected, and no node died.

**The limit** is 120.4 s: the two minutes in which devices arrive, and then one return, which needs four round trips of 60 ms and about 0.1 s to upload. The 196 million edits at their floor of 26 µs are 35 s of 144 cores, so computing need not add to that.

| | The limit | First run | Second run |
|---|---|---|---|
| **The storm's length** | 120.4 s | Unfinished; about 20 minutes at its pace | Unfinished; about 10 minutes at its pace |
| Devices that had synced when it was stopped, of 200,000 | All | 40,500 | 81,300 |
| Verdicts a second, of 1,630,000 offered | All | 282,000 | 478,000 |
| CPU for an edit: in the storm; with live edits alone | 26; 132 µs | 322; 944 µs | 261; 664 µs |
| Loading the records: one generator | | 275 s | |
| When half of the servers, 90% and the last had drained, and had folded | | None had | None had |
| A return from the outage on a good link, of those that ended: typical; slowest 1% | 0.35 s | 34 s; 158 s | 29 s; 162 s |
| The typical one waited for: a socket; its turn; verdicts; changes | | 2.3; 16.1; 11.7; 3.9 s | 0.5; 7.3; 19.5; 1.5 s |
| A return with nothing stored: typical; slowest 1% | | 4.5 s; 40 s | 1.8 s; 13 s |
| **All 48 machines in the storm, in cores of their 240** | | | |
| Nodes computing | | 76 | 93 |
| Nodes in the kernel, mostly sending and receiving | | 23 | 27 |
| The tunnels, and whatever else ran beside the nodes | | 58 | 58 |
| Taken by the hosts | | 27 | 25 |
| Idle, and waiting for a disk | | 2 | 3 |
| Idle otherwise | | 54 | 34 |
| Threads of nodes that were ready and had no core | | 51 | 78 |
| MB a second: sent; written; read | | 1,513; 1,520; 384 | 1,948; 1,878; 252 |
| Changes of leader a minute, with no fault | 0 | 96 | 47 |
| Reconnections and failed attempts | | 2.1 million | 2.0 million |

**The machines were busy, and not waiting for each other or for disks.** So the cure is to give each less to do. The nodes got 99 and 120 cores, and not 144.

**Why the last were last.** There is no tail yet, since every node was overloaded. In the second run all used 2.3 to 2.7 cores, but the best gave 16,900 verdicts a second and the worst 5,600. Steal explains some of the worst, and not all: one lost only 0.36 cores.
The hosts' processors differ, and a node's own verdicts leave out what it decides for others, so we cannot yet tell a slower machine from more work.

### Where the CPU went

These are µs on all replicas, from profiles of the second run.

| Stage | A live edit | An edit of the storm, of which 27% were live |
|---|---|---|
| Resolving, rules and decoding | 55 | 42 |
| Reading records, and keeping deputies warm | 102 | 39 |
| Marks, the log and receipts | 73 | 23 |
| Transactions, routing and the gateway | 96 | 29 |
| Handshakes | 25 | 19 |
| Feeds, downloads and devices' sockets | 98 | 33 |
| Links between nodes | 46 | 22 |
| Raft, its log, applying and compactions | 93 | 27 |
| The collector, the scheduler and the rest | 77 | 27 |

### What we got wrong

- **We had spent most of our effort on deciding a backlog's edit, which is a sixth of the cost here.** The day's live edits alone took 94 cores, and they go first. So the backlogs got what was left, which was about a quarter.
- **Three nodes hide steering.** On the slice a device's first node has every shard, and leads a third. On 48 it almost never has the device's shard, so a return is forwarded, and then the device shakes hands again.
- **Three nodes hide thin batches.** A shard here has 500 live edits a second, and a node has 47 peers.
- **Our first mend of steal was not enough.** In the first run 29% of the nodes were marked slow at any time. Replaying their samples showed that a marked node went on to lose 37% of its time in the next minute, against 22% for all, and that a longer window predicted no better.
  That gain does not repay a handover, so the limit is now 60%. It halved the changes of leader. We have not traced the rest.
- **We took one machine's µs for a real one's.** The same stages cost about 1.6 times as much here, on hosts that our own 84 machines may have crowded.

## With twice the cores

[Devices now dial their leader first](homing.md), and [live edits share a beat](beats.md). Only the full fleet can say what those gain. Neither run above ended, so we also still lack a checked run at full size, and the tail of one.
So the third run has the same 48 nodes on machines of 8 cores, of which each node may use 7.
They also had twice the memory. The code was that of "State the question of a third run of the whole fleet", before the remembered node got its lease. The other settings were those of the second run.

**Every device synced, all 244 million edits were found in the logs, and there was no violation. Every target was missed.** This is one run.

| | The limit | Third run |
|---|---|---|
| **Until the last device had synced** | 120.4 s | 297 s |
| A server's last device on a good link had synced: half of them; 90%; the last | | 170; 173; 268 s |
| A generator's last device had synced | | 168; 173; 297 s |
| A server had folded everything | | 197; 209; 269 s |
| A return from the outage on a good link: typical; 90%; slowest 1% | 0.35 s | **0.74; 3.8; 56 s** |
| The typical one waited for: a socket; verdicts; changes | | 0.20; 0.39; 0.14 s |
| The slowest 1% waited on average for: a socket; its turn; verdicts; changes | | 1.3; 1.2; 65; 13 s |
| Two weeks away or empty: typical; slowest 1% | | 1.6; 67 s |
| CPU for an edit: in the storm's midst; with live edits alone | 26; 132 µs | 126; 720 µs |
| **All 48 machines until 173 s, in cores of their 384** | | |
| Nodes computing; nodes in the kernel | | 137; 40 |
| The tunnels, and whatever else ran beside the nodes | | 63 |
| Taken by the hosts | | 18 |
| Idle, and waiting for a disk; idle otherwise | | 5; 121 |
| MB a second: sent; written; read | | 2,917; 3,129; 196 |

While devices arrived, the nodes used about 200 cores and kept up with the load as a whole. **So this is no longer a question of busy machines, but of the tail.**

**Why the last were last.**
- **A slower machine, or one with more work.** One node had a ninth of the 9,759 returns that took over 5 s. It lost 1.3 cores to its host, its commits took 74 ms where others' took 20, and its median was 40 s. It still led six shards at the end, since its steal was under the new limit of 60%.
  Ten nodes had two thirds of those returns, and each used 4.3 to 5.1 cores, which is about what these machines give beside their tunnels.
- **Nothing relieves a node that is merely full.** The planner weighs a shard by its Raft commands, which say little of its CPU now that edits share entries, and it takes all nodes for equal. That is the next thing to change: weigh shards by their leaders' CPU, and nodes by what they get.
- **Leaders still changed 40 times a minute,** and every node's p99 was over 6 s. We have not traced either.
- **The generators are not innocent.** One of the 36 was 36 s late at p99, and the others 0.5 to 3.4 s. That one drained at 297 s. Without its devices, the outage's p99 is 56 s.

**What the changes gained** cannot be read from this run alone, since it also had more cores. For an edit of the storm, handshakes fell from 19 µs to 4.5 and links between nodes from 22 to 5, and the typical return dialled once.
Beats gained nothing that shows: the live edits alone took 94 cores in both runs.

Question 3 is still open for faults. Two zones of 16 nodes may take only 582,000 connections, so a run that loses a zone needs 54 nodes.

## Tracing the tail

The third run left two questions that one machine does not raise. Why do leaders change with no fault? And why does a node with room still keep one device in a hundred for seconds?
Nine nodes with the same cores and the same share each are the smallest cluster that has three zones and nodes without every shard.

| Nine nodes on 72 cores, with seven generators | First run | With [wider lanes](lanes.md), on other hosts | The same hosts, at two thirds of the load |
|---|---|---|---|
| Cores that the hosts took from the nodes | 9.6, half of it from one | 15 | 16, moving from node to node |
| CPU for an edit of the storm | 101 µs | 140 µs | |
| The outage on good links: typical; slowest 1% | 0.70; 31 s | 1.0; 92 s | 0.57; 117 s |
| Checked | Yes, with no violation | The same | No: our time limit ended it while it folded |

**The first run answered both questions.**
- No change of leader was an election. All 18 were the planner's, and three shards went back and forth.
- For its first minute, the four generators that lost little to their hosts saw 90% of returns within 0.6 to 1.1 s, and the other three within 2 to 7 s. So a part of "every node's p99" is our instrument.
- After that, one shard of a node with five idle cores kept devices for 20 to 54 s. That was [the gateway's lanes](lanes.md).

**The other two could not say what wider lanes gain,** since the hosts were far more crowded, and single nodes were really full. We had hoped to compare two builds on one cluster, but a host's steal changed from 0.2 to 5 cores within a minute.
They did show the planner giving shards to a node that was full, and five at once to one whose steal had only dipped. Overload also feeds itself through moves: handshakes rose from 3 µs an edit to 8.
In 4 of 63 dumps, a crowd of goroutines stood at one of two locks. We take that for a holder whose core was stolen, and did not change it.

## The whole fleet again, and with faults

What do [wider lanes](lanes.md) and [relieving full nodes](full-nodes.md) do to the whole fleet's tail? And what do a killed zone, a silent zone and restarts in turn cost at that size, and do they lose anything?
To lose a zone takes 54 nodes, for their sockets. We take 60, since hosts have lately stolen a fifth of the cores.

Each node had a machine of 8 cores, of which it could use 7, and there were 36 generators of 6. Two weeks away was one day of colleagues' edits. Both runs were on the same data, and each was made once.
The first had the code of "Record a stall of one space under pushes across shards", and two minutes of live edits before the storm. The second had that of "Keep a shard that has just moved where it is, while many nodes have steal", on nodes that had been restarted ten minutes before.
In the second, one zone was killed from 50 to 70 s, and another cut off from 98 to 118 s.

| | The limit | No fault | With faults |
|---|---|---|---|
| A generator's last device had synced: half of them; 90% | 120.4 s | 142; 157 s | 180; 183 s |
| Devices that had not synced after 480 s | 0 | 7 | 12 |
| The outage on good links: typical; 90%; slowest 1% | 0.35 s | **0.91; 3.7; 21 s** | **7.5; 53; 99 s** |
| The same, without generators that were over 30 s late at p99 | | 0.89; 3.1; 14 s | 6.8; 50; 97 s |
| The slowest 1% of those waited for: a socket; verdicts; their turn; changes | | 1.1; 12; 1.6; 5.9 s | 4.7; 23; 40; 42 s |
| Edits found in the logs; lost or rejected | | 254 million; none | 247 million; none |
| CPU for an edit: in the storm; with live edits alone | 26; 132 µs | 129; 613 µs | |
| **The servers' 480 cores, while devices arrived** | | | 54 of them, before the faults |
| Nodes computing; nodes in the kernel | | 163; 48 | 159; 46 |
| The tunnels, and whatever else ran beside the nodes | | 64 | 54 |
| Taken by the hosts | | 67 | 64 |
| Idle, and waiting for a disk; idle otherwise | | 9; 129 | |
| Shards that the planner moved in a minute | 0 | 300 | 145 |

- **The p99 fell from 56 s to 21 s, but we cannot credit that to the code.** There were also a quarter more nodes, and other hosts, which stole over three times as much.
- **The planner's new rules moved far more shards than the old ones,** which its simulation had not predicted. It had 8% of steal, and here up to 36 of the 60 nodes were marked slow. Of 607 moves, 473 came from the review of slow nodes. A crowded node handed a shard back to a slow one, which soon gave it away again, and every recovery evened out the whole cluster.
  Those moves now respect the minute for which a shard stays. They fell from 230 a minute to 58, in a run that also had fewer slow nodes. Relief of full nodes rose to 86. The typical return without faults dialled 1.4 times.
- **The second run was in trouble before its first fault.** Its p99 was 21 s for the first ten seconds' devices, and 118 s for those who came just before the kill and were still waiting then. The typical return took 1 to 1.5 s until the kill, and 11 to 27 s from then on. So two zones of these machines cannot carry the storm.
- **The devices that never synced were all on one generator in each run,** which lost 2 to 3 of its 6 cores to its host and was 122 and 151 s late at p99. We believe that it could not drain them, but nine of the second run's twelve had last been redirected, and we did not trace them.
- **We spoiled the first try of the second run,** by restarting each zone in turn while the generators downloaded their spaces. Nine of them gave up, and were started again.

## What stands in the way

1. **The day's live edits take about 97 of the 144 cores.** A third of that is the kernel, and most of the rest is small packets and wake-ups. [Tuning has given a tenth at a time](fixed-costs.md). The floor needs fewer packets for each follower.
2. **A storm's edit costs 129 µs here, and 144 cores allow 88 with no slack.** No stage is over an eighth of it, so only [a change of the stored format](batches.md) would halve it.
3. **A move costs too much to chase steal with,** since thousands of devices shake hands again, and absent ones dial the old leader.
4. **These machines cannot show a p99 of 1 s.** Half of the generators were themselves a second late at p99.

Restarting every node in turn, and the brief's three failures, have still not been run at this size.

Later runs are in [the customer's fleet](the-customers-fleet.md) and [the national fleet's tail](the-national-tail.md).
