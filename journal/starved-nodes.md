# A node that is starved of CPU

**The problem.** With one node of six given a tenth of its time for 25 s, a storm's p99 time to synced was 24 s and its slowest 28 s. Of the 79 devices that took over 3 s, 61 finished only once the fault was over, and nothing was logged.
The node still sent a heartbeat every 200 ms, so no election came. [Slow nodes](slow-nodes.md) were found only by steal and by fsyncs, and a container's quota, swap or a pausing host shows in neither.

## Who decides

| Design | Verdict |
|---|---|
| The directory marks it slow | It reviews nodes every 5 s and moves one shard each time, and may itself be led by the starved node |
| Followers depose a leader whose commits are slow | They cannot tell starved from busy, and to move a busy node's shards adds work |
| **The node notices by itself, and acts as if it were draining** | Chosen. It alone knows both how late it is and how little CPU it uses |

The node takes naps of 25 ms. It falls behind by whatever a nap takes beyond twice that, if it used under 35% of its cores meanwhile, and catches up otherwise. At 700 ms behind it is starved.
One nap counts for 300 ms at most, so a single pause of any length moves nothing.

## What the first trial lacked

The trial judged whole seconds, two in a row, and held its verdict for 15 s. It took the storm to 2.0 and 4.0 s. Reading it again found two ways in which it could do harm. Neither was measured.

- **On a host that starves every node,** the first to notice would give its shards to others that are no better off, and the last would get them all. So a node now asks its peers every 5 s, and steps back only while most of them are fed.
- **Under a quota, a node that has given its shards away is no longer late.** It would take them back after 15 s, and stall them again, for ever. So the wait doubles after each relapse, up to 8 minutes.

The first version asked its peers only once it was starved, and a starved node is slow to ask anything. On slower cores it then took 2.4 s to step back. It now asks when it is 300 ms behind.

Devices that may move are sent after their shards at once, even in the middle of a push. The others leave once they have waited for 3 s, as at any slow node.
