# Relieving a node that is full

> **Partly replaced.** What is measured still stands. The two rules and the simulation gave way to [one rule](one-rule-for-leaders.md).

## The problem

On [48 real nodes](where-the-time-goes.md#with-twice-the-cores) the storm's median was 0.74 s and its p99 56 s, while a third of the cores idled. Ten nodes had two thirds of the slow returns.
The planner weighed a shard by its Raft commands, took all nodes for equal, and needed 50 s to notice anything. Leaders also kept changing with no fault.

## Why leaders changed

We first logged each change with its cause, and ran nine real nodes. We had expected elections, from heartbeats that queue behind a full node's work. **There was none. The planner had ordered every change.**

| Cause | Around the storm | What was wrong |
|---|---|---|
| Traffic | 10 | Edits share entries, so a shard's commands say little of its work. One shard moved four times in two minutes |
| A review of slow nodes | 5 | Two went *to* a node that was losing 60% of its time, because the givers were under a fifth idle. Three followed a slow mark that lasted 5 s |
| A slow node | 3 | Two of them undid those reviews |

While the records were loaded, that node's mark lapsed for half a minute. It was given twelve shards in six seconds, and took 90 s to lose them again.
The count of changes that nodes export is also three times the true one, since each replica counts.

So a slow mark now outlasts its cause by three minutes, in which the node neither gives nor takes. And a node with steal leads nothing while others have room, unless a quarter of the nodes are slow.
With the limit at 60% it has little left beyond its work as a follower: with two shards of 64, its median return took 3.3 s where the fleet's took 0.7.

## What is measured

| | Chosen | Not chosen (reasoned) |
|---|---|---|
| A shard's work | Pushes as they arrive at gateways: one unit for each edit, and seven for the push. A full node's shards then do not look quiet, and the queue is what has arrived less what is answered | Go cannot say what CPU a goroutine has used. Profiles with labels would cost more than they tell |
| How busy a node is | The lower of two figures: the time for which its threads ran or waited to, and the time for which its cores were not idle | Each alone. On the real machines the first was 1.03 where the second was 0.80, since threads wake late. The second is 1 beside any busy loop, even one that would give way |
| A node's cost | That, divided by the work that it did as leader, replica and gateway | A benchmark of the processor, which sees no steal, quota or neighbour |

Sockets and feeds are not counted shard by shard. They are in the node's cost, and so are shared out in proportion to pushes.

## Two rules

**The usual load.** Each 10 s, nodes that are 15% over the mean pass shards along chains, [as before](leaders.md), but by cost. A shard's traffic is its median over five minutes. A node's cost is its lower quartile, since steal and folds only add to it.

**A full node.** Each second, a node that is short of CPU and whose shards' pushes wait gives one shard to a replica that will stay under 85%. The deputy is preferred, since it is warm. The node stops once its shards bring less than it gets done, although its queue is still long.
Busy time alone is no trigger: a fold fills idle cores and harms nobody. Nor is a queue alone, which a stalled shard also makes.

A shard that has moved stays for a minute.

## The simulation

    go test ./internal/replication/placement -run xxx -bench Storm -benchtime 1x

It plays 2,000 depots on 54 nodes against the real planner. Processors differ by 15%, and hosts steal 8% on average, in spells of 45 s. The day takes 30% of the mean node, and the storm another 38%.
Its costs are on purpose not the planner's. It knows nothing of lanes, disks or handshakes, so it compares rules and predicts no time to synced. The figures are medians of nine seeds, after 15 minutes of the day's traffic.

| Leaders are placed | Busiest node to the mean, before the storm | Moves: first 5 minutes; next 10; in the storm | A return's wait in the queue: p99; its worst seed |
|---|---|---|---|
| By count | 1.58 | 0; 0; 0 | 123; 375 s |
| By work, with all nodes equal, which is the old rule at its best | 1.44 | 19; 0; 0 | 49; 375 s |
| By the usual load alone | 1.15 | 28; 11; 0 | 16; 168 s |
| By relieving full nodes alone | 1.58 | 0; 0; 73 | 1.3; 3.7 s |
| **By both** | 1.15 | 28; 11; 49 | **0.6; 1.1 s** |
| Both, when the storm comes 30 s after the first edit | 1.58 | 0; 0; 69 | 1.1; 2.1 s |
| Both, on 48 nodes with the same cores in all | 1.16 | 22; 10; 39 | 0.4; 3.2 s |
| Both, with 128 shards in place of the default 256 | 1.16 | 38; 13; 23 | 2.8; 16 s |
| Both, with 512 | 1.15 | 40; 12; 73 | 0.5; 0.9 s |

So the default of four to eight shards for each founder is enough, and two are not: few replicas have room for half of a node's load. Nothing splits a shard by itself, so a cluster that has doubled should [split](../docs/cluster.md#splitting-a-shard).

### What we got wrong

These runs had no cost for forwarding, and slightly different limits.

| The usual load | Moves: first 5 minutes; next 10; in the storm | p99; its worst seed |
|---|---|---|
| As first written: median costs, and any node in the busier half | 62; 37; 72 | 0.5; 3.0 s |
| With the lower quartile | 47; 18; 62 | 0.5; 3.0 s |
| With that, only from 15% over the mean | 30; 10; 41 | 0.4; 3.5 s |
| **With those, and not in a storm** | 30; 10; 28 | 0.5; 0.6 s |
| The same, from 20% over the mean | 18; 6; 33 | 0.6; 1.1 s |

We had thought that to even out a storm early would spare the full nodes. It made things worse, perhaps because each move pins a shard that may soon be needed, and leaves its returns forwarded.
The limits for a full node mattered little. Waits from 0.6 to 1.2 s, takers' loads from 80% to 95% and pins of 20 s all gave a p99 of 0.4 to 0.8 s.

**A fixed limit of 85% for the taker kept a cluster lopsided.** In one run of the national slice, a burst before the storm left its three nodes with three shards, one and two, and none moved back for 22 s of the storm.
We believe that no node had that much room. So a taker may now also go up to four fifths of the full node's load. The slice was not run again, and the first table is from before this change.

| A return's wait: p99; its worst seed; moves in the storm | With the fixed limit | With both |
|---|---|---|
| The default | 0.6; 1.1 s; 49 | 0.4; 0.7 s; 50 |
| The storm comes 30 s after the first edit | 1.1; 2.1 s; 69 | 0.8; 1.4 s; 79 |
| 128 shards | 2.8; 16 s; 23 | 1.3; 3.0 s; 29 |

## Real nodes

    make bench-zones FLAGS='-faults none,crowd -down 30s -load 1.5 -records 3000'

Six nodes had a core each, and busy loops left one of them under half of its core for 30 s. These are single runs on a busy machine, and the generator was 0.3 to 0.6 s late at p99. Neither had a violation.

| | No fault: p99; slowest | One node crowded | It led |
|---|---|---|---|
| Before | 1.00; 1.01 s | 3.6; 6.8 s | 6 shards throughout |
| After | 0.96; 0.97 s | 1.8; 3.7 s | 4 after 11 s, and 3 after 26 |

It was short of only a tenth of what it needed, so its queue took some seconds to grow. No other shard moved.

## Devices that dial the old leader

A handover moves only about two thirds of a shard's work at once. Connected devices follow at 20 a second for each core, and those that are away dial the old leader when they return.
In a second run on nine real nodes, slow nodes sent away 2,262 returning devices, each after it had waited for 3 s or more. Each then began again at the back of its leader's queue, while its first push was still being decided.

So a node that is slow, or that is 85% busy and has given the shard away in the last three minutes, now sends such a device on as it says Hello. That costs a second handshake, or about 0.2 s (computed), so a node with room still forwards.
Neither the simulation nor the runs above have this, and its gain has not been measured.

## Failures

`make bench-zones` had not run since devices began to [remember their node](homing.md). These are single runs with 3,000 records in each space, while other work kept the machine's load at 40 to 130. None had a violation.
The rolling restart had time for only three or four of the six nodes.

| p99; slowest, in seconds | Generator late at p99 | No fault | A zone killed | A zone frozen | Nodes restarted in turn | One starved |
|---|---|---|---|---|---|---|
| Whole cores, and two for the generator | 782 ms | 0.63; 0.67 | 1.8; 2.6 | 4.8; 8.4 | 5.3; 8.6 | 4.3; 5.4 |
| Whole cores, and six for the generator | 28 ms | 0.61; 0.74 | 1.2; 2.8 | 2.2; 2.7 | 2.8; 6.1 | 2.8; 3.6 |
| `-thief 5`, and six for the generator | 6 ms | 0.76; 0.87 | 1.7; 2.6 | 3.4; 5.9 | 2.0; 3.1 | 2.0; 3.6 |

The first row misses every target. Its devices waited 1.5 s between dials, which we first took for a fault of the remembered node. But a device spaces its dials by its first TCP handshake, which a late generator stretches. With more cores the gaps were 0.5 s again.
The second misses the frozen zone's 2 s and the restart's 1.5 s. A restarted node used its whole core for 10 to 20 s, and the worst returns came when it also stood in for the next one. The old planner was not run beside it, so we cannot say how much is the machine's load.
In the third, the frozen zone misses its 3 s. The slowest devices were all at one survivor, which was out of CPU for 10 s.

## What is left

- Beside a process that never rests, a node counts as wholly busy from about half of its core, since each of its threads' wakings waits. With `-thief 5` all six did, so none could take a shard from that survivor. That errs towards moving nothing.
- The simulation's slowest return still waits for about 10 s.
