# One slow machine

> **Partly replaced.** The rules in the first sections, by which each node decided for itself, became [one policy](#one-policy) in placement. To *give way* is to transfer leadership, an *heir* is the node that takes it over, a *robbed* node is one with CPU steal, and a *rest* is a cooldown. [A mark now outlasts its cause](full-nodes.md#why-leaders-changed), and [steal marks nobody in a busy cluster](one-rule-for-leaders.md#what-is-left-of-slow-marks).

## The problem

In long offline at full size, nine tenths of the edits were in after 40 s. Then some 600 devices made little progress for a minute, and
one live ack took 51 s. Two of the 30 servers had used half as much CPU again as the rest, and one was losing 35% of its time to its host.

So we made a slow machine on purpose. On 6 servers at a fifth of the scale, a real-time process took 35% of each core of one of them, in
slices of a few milliseconds. The same tail appeared. Every figure here is one run on those machines, whose hosts also took
from 0 to 50% of their time, unpredictably.

## A queue that wasted its own work

For 25 s the slow node sent its followers 17 to 21 MB a second, as much as a healthy one at its peak, and acknowledged a quarter as many
edits. Three fifths of its time in apply went to looking up the verdicts of edits that it had already decided.

A backlog had 10 s, counted from when it joined its shard's queue. Once the queue was 10 s long, every backlog reached the front with a
moment left. It was proposed, timed out, and gave its place to the next, while the shard still applied it. The device then sent it again.
So the limit of two in flight no longer held, live edits queued behind them all, and the queue could not shorten.

| Option | |
|---|---|
| Serve the newest first | Reasoned: no waste, but the oldest starve, and they are the p99 |
| Separate deadlines for waiting and for working | Reasoned: no waste in the shard, but every 10 s each waiting device sends its backlog again and loses its place |
| **No deadline while the queue moves** | Built. The 10 s begin with the turn. If they run out, the shard is down, and all who wait are told to come back, so that it holds no memory |

Pulls had the same flaw, and share [the fix](../internal/edge/gateway/admission.go).

| Long offline, one node slowed | Drained in | Synced p99 | Live ack p99 / slowest | Longest stall | Server CPU |
|---|---|---|---|---|---|
| Before | 80 s | 58.4 s | 2.18 / 9.44 s | 3.75 s | 1,706 s |
| After, with [paced compactions](background-work.md) | 47 s | 12.8 s | 0.36 / 1.60 s | 0.65 s | 1,400 s |

The two changes were not measured apart, and the first run began with more compaction owed.

## Giving way

With 30 nodes, the slowest has 3% of the acks, so the fleet's p99 is that one machine's. Its followers are usually well. Could they lead?

The signal is how long a sync of the Raft log takes, with the wait for a core. Followers sync as often as leaders, so it can be compared
between them, and a sick disk shows in it as well as a busy host. Healthy nodes took 0.3 to 0.7 ms, and slowed ones 1 to 22.

| Steady, one node slowed | Ack p99 | What happened |
|---|---|---|
| It stays the leader | 131 ms | The host took another 38% for half of the run. Over 90% of its acks then took more than 20 ms |
| It gives up every shard, at 2 ms and twice a follower's time | 61 ms | A second node, with 10 s of bad luck, gave up all of its shards too, and then idled. A third was left with 15,500 devices |
| One shard each 5 s, at 3 ms and three times | 67 ms | Slowed by 50%. It stayed just under the threshold, and nothing moved |
| The same again | 95 ms | The host took 30% more. Each second's p99 was 315 to 643 ms until the shards moved, and 33 to 75 afterwards |

The noise is as large as the effect between runs, so the evidence is the change within the last one. The second row was our first
design. It shows the danger: shedding load makes a node look well and its heirs look ill. So a node sheds one shard and looks again, and
is given none back for five minutes.

That was still too eager. In a drill of four minutes, in which nodes lost power in turn, four of the six gave way at some time, and only one had
a disk that we had capped. Its syncs took 8 to 10 ms, and once its shards had moved, the fleet's p99 went from about 95 ms to 25.
At 5 ms and four times, for 4 s, it still fired ten times on six overloaded nodes of 2 cores, and left one with 9,100 devices and another with 3,700.
**So it must now be that slow for 10 s on end.** Giving way rescues the fleet from a machine that is very sick. It did nothing for one that is
merely slow, and on these machines that was what set the steady p99.

## Ask the kernel

Then a steady run on six servers showed the whole problem by itself. For a minute every host was calm, and each second's p99 was 11 to 25 ms.
Then one host began to take a third of its machine's time. A quarter of that node's acks took over 20 ms, against under 1% on the other five, and the
run's p99 was 54 ms, which misses the target. **Its syncs took 0.8 ms.** A host takes its time in slices of many milliseconds, which few syncs meet and
many acks do. No threshold on syncs could have found it.

| Signal | |
|---|---|
| A node's own slow acks, or how late its timers fire | Reasoned: they see every cause, and so also a storm, a fold, and the load that it has just been handed. That is what misfired above |
| **Stolen time, from `/proc/stat`** | The kernel counts the time that it wanted a core and the host withheld it. As a share of what it asked for, that does not depend on the node's own load |

So a node that has lost 30% of its time over 10 s also gives way, to a follower that has lost under 15% and is a quarter idle. The last condition is
what stops a bad day from piling every shard on the few calm machines. Since the signal survives shedding, the node need not guess when it is well. It rests
until it has had a minute of calm, and so does not take its shards back every five minutes only to shed them again.

We ran the new build on the same machines five minutes later, and the same host was still stealing.

| Steady, 6 servers | That host took | Ack p50 / p99 / slowest | That node's acks over 20 ms | The others' |
|---|---|---|---|---|
| It stays a leader | 35% | 8.0 / 54 / 156 ms | 25% | 0 to 0.7% |
| It gives way | 40%, for two thirds of the run | 6.9 / **20** / 83 ms | It had none | 0 to 0.9% |

Its shards were gone within 20 s of the first edit, in the warm-up. An episode that begins during a run costs those 20 s, and 10 more for its devices to follow.
That is one run of each, since nobody can order a host to steal. The price was five nodes doing the work of six, and others' edits arriving in 0.99 s at p99
where it was 0.67. It does nothing for a slow processor, for a container's quota, or where no follower is calm.

**Ten servers showed its worse side.** Three hosts stole during the load, and their nodes were still resting when steady began. One of the other seven had 11,500
devices. Two rested throughout, with hosts that took only 9% and 16% by then, and the p99 was 36 ms, set by the three busiest of those that led. We cannot say whether
leaving the shards alone would have been better. Resting until a whole minute is under 15% may be too shy.

In the doubled storm it looks harmful. Three nodes rested, with hosts that took 9% to 14%, while one of the other seven was 86% busy and gave 78% of its acks after 50 ms. Synced p99 was 8.6 s,
where 30 nodes without this rule had given 0.5. An heir was checked for room when it took a shard, and never again. That one led 16 shards, against a mean of 6.4.

| Option | |
|---|---|
| Show the planner who is resting | Reasoned: it would spread the heirs' load evenly, but cannot help when all of them are full. We left it out, and [needed it as well](#thirty-nodes) |
| Rest for less long | A node that had lost 19% of its time gave a quarter of its acks after 20 ms, with a single shard. The rest is right while there is room |
| **An heir that is under a fifth idle hands a shard back** | Built. In that storm, nodes that were up to 76% busy gave under a tenth of their acks after 50 ms, those at 80% a quarter, and the one at 86% most of them |

It takes a quarter idle to be given a shard and under a fifth to return one, and a shard was about 2% of a node. So none should go back and forth.

On 30 nodes the doubled storm then had a synced p99 of 1.16 s. Ten had been leading little before it, and in it all but one led again.

## Thirty nodes

Steady missed its target there, at 72 ms. We had sampled every node each 5 s, so we sorted the samples of two such runs by what might explain a slow ack. A node's own
count of acks over 50 ms was 0.85% in all.

| A node that | Had this share of all acks | Of which over 50 ms | And this share of the slow ones |
|---|---|---|---|
| Lost under 10% of the time that it asked for | 72% | 0.6% | 52% |
| Lost 10% to 30% | 25% | 1.1% | 32% |
| Lost 30% to 40% | 1.9% | 2.4% | 5% |
| Lost more | 1.2% | 7.7% | 11% |
| Had under 12,000 devices | 86% | 0.7% | 72% |
| Had more | 14% | 1.7% | 28% |

We had first blamed the 60,000 reconnections. But nodes that had just taken a shard were no slower than the rest. Giving way was working, since badly robbed nodes had few acks.
It was working too much: up to a third of the nodes were resting, their heirs had up to 16,000 devices, and the worst samples of the calm nodes were mostly of those heirs.

So we replayed the 30 nodes' stolen time, from four runs, through other rules. That leaves out what a rule does to the load.

| Gives way at | Rests until a minute under | Rests begun | Nodes resting | Time led while losing 30% |
|---|---|---|---|---|
| Never | | 0 | 0 | 11.5% |
| 30% over 10 s, as it was | 15% | 36 | 9.9 | 1.2% |
| 30% over 30 s | 15% | 22 | 7.4 | 2.1% |
| **30% over 30 s** | **20%** | 25 | 6.6 | 2.3% |
| 35% over 30 s | 25%, on average | 25 | 3.8 | 4.3% |

And the planner now counts a resting node's shards against the nodes that lead them, which pass on shards of their own. With six of 30 resting, in ten simulated fleets, the busiest node went
from between 1.36 and 1.64 times the mean to between 1.04 and 1.12, for 14 to 27 handovers.

| Steady, on the same machines, 12 minutes apart | Most devices on a node | Leading nothing | Ack p50 / p99 |
|---|---|---|---|
| Before | 13,100 | 5 | 12.0 / 72 ms |
| With both changes | 7,800 | 3 or 4 | 10.2 / 46 ms |

The balance is plainly the change's doing. The p99 is one run of each, on hosts that vary by as much. What is left is on the nodes with the slowest processors, at three quarters busy, and the planner takes all
nodes for equal.

Review then found that a resting node's remaining shards could no longer be moved at all, and a rest can last for ever. That is mended, and has not run on real machines.

## One policy

By then each node had its own timers: one shard each 5 s, a rest of five minutes for a disk, a minute of calm for a host, and a rule for handing back. The map still named
the old leader, so the planner had to be told who was resting, and to guess who led what.

Now a node only reports how it fares, and [placement](../internal/replication/placement/slow.go) decides. It marks a slow node in the map, moves one shard from it at each review, and gives it no others.
A lower limit for ceasing to be slow takes the place of both rests. That works because both signals survive shedding: followers sync as often as leaders, and steal is a share of
what was asked for. The map always names who should lead, so the traffic balance needs no special case. The limits are the ones measured above. This form is tested in package placement and on
in-process clusters, and has not run on real machines.

## Devices must follow

A slow node that forwards is little better than one that leads, so giving way comes only with `--steer`, and its devices are let go, over
10 s, to be steered again.

That mended something else, which we had missed. Devices were steered once. A node that restarted took its shards back, and none of
their devices, so a rolling upgrade would have left the whole fleet forwarding, with [three times the median ack](packets.md#forwarding-against-steering).
