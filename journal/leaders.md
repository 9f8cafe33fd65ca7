# Spreading leaders by traffic

> **Partly replaced.** Shards are now weighed by [their work, and nodes by their CPU](full-nodes.md).

## The problem

With `--steer`, a shard's devices are all at its leader, so who leads decides who is busy. Leaders were spread by count, and on
six servers one had 8,100 devices and another 3,000. It is worse at full size. Hashing 600 depots into 128 shards gives one shard a
single depot and another eleven, and each node leads only four or five shards. The busiest node sets the fleet's p99, and how many nodes it needs.

## Options

The figures are from the real planner, as it stood when each was tried, given 600 equal depots hashed at random, 40 times over. Each measurement of a shard had 4% of noise,
which is what visits of 20 edits should give. They are the median and the worst of the 40. A handover makes about 1,400 devices reconnect.

| 30 nodes | The busiest node, against the mean | Handovers in the first two minutes | In the rest of the hour |
|---|---|---|---|
| By count | 1.60; 1.85 | 0 | 0 |
| By count, with 512 shards | 1.45; 1.75 | 0 | 0 |
| By traffic, for any gain over 5% of the mean | 1.10; 1.10 | 36; 49 | 84; 147 |
| The same, only from nodes 15% over the mean | 1.10; 1.15 | 21; 29 | 16; 35 |
| The same, only from nodes 20% over | 1.15; 1.15 | 13; 20 | 6; 14 |
| **By traffic, for any gain over 10%** | 1.10; 1.15 | 25; 34 | 9; 25 |

We had expected more shards to be the easy cure. They are not: a node still gets a random twenty depots, however they are wrapped.
And our first margin, 5%, chased the noise all day. One wider margin did as well as two thresholds.

Only leaders move, among the three replicas that a shard already has, so no data is copied. When no single handover helps, the planner
looks for a chain of them, as it always has for counts.

On six real servers that began nearly even, the planner moved one shard, and the busiest node went from 6,600 devices to 6,300. On three local nodes it took
2,400, 1,200 and 900 to 1,800, 1,500 and 1,200, within 70 s. Its gain in latency has not been measured: on ten servers, nodes that gave way undid the balance.

## What is traffic?

| | |
|---|---|
| Connected devices | Reasoned: an idle one costs almost nothing, and each gateway would have to report them by shard |
| Edits | Reasoned: a storm multiplies them by twelve and a node's CPU by 1.15, so leaders would move in the middle of it |
| A node's CPU | Reasoned: it would allow for slow processors too. But a fold adds a core for a minute, and a host takes a third at random. [Giving way](slow-nodes.md#giving-way) showed what comes of chasing that |
| **Commands a second** | A command costs the same packets with one edit or 600, and [packets are the cost](packets.md). Heartbeats already carry each log's position, so no message or file changed |

It is the median of five windows of 10 s, so a burst moves nothing, and a window with a leaderless shard is thrown away. Each 10 s, one
node in eight is relieved at most. A cluster that goes quiet keeps its leaders where they are, since tomorrow's traffic will be like today's.

## What went wrong on the way

- A handover had to gain the whole margin. With many small shards none could, and nothing moved. Now it is the node that takes the shard
  that must stay a margin below.
- Nothing moved unless every node was live. A dead node stays listed until it is removed, so that was for ever, and its replacement led nothing.
- The search offered a node's heaviest shard first, and then counted the taker as tried. A hot shard kept its small neighbours.

At first the planner took no account of a node that had [given way](slow-nodes.md#giving-way), whose shards go to whichever follower is idlest. On 30 nodes that
left one with twice the mean, and [it now does](slow-nodes.md#thirty-nodes).

One shard is still one leader's work. A depot that outgrows a node needs more groups, not another planner.
