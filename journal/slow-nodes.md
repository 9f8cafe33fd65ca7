# One slow machine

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

Pulls had the same flaw, and share [the fix](../internal/gateway/admission.go).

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
**So it must now be that slow for 10 s on end.** Giving way rescues the fleet from a machine that is very sick. **It does nothing for one that is
merely slow**, and on these machines that is what sets the steady p99.

## Devices must follow

A slow node that forwards is little better than one that leads, so giving way comes only with `--steer`, and its devices are let go, over
10 s, to be steered again.

That mended something else, which we had missed. Devices were steered once. A node that restarted took its shards back, and none of
their devices, so a rolling upgrade would have left the whole fleet forwarding, with [three times the median ack](packets.md#forwarding-against-steering).
