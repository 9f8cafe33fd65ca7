# Returning nodes

> **Partly replaced.** These problems were met with Dragonboat, which [our own core](core.md) has replaced. A device's timeouts now [adapt to its link](link.md).

[On real machines](drills.md#on-real-machines), a zone's return cost more than its loss: acks stalled for 12 to 14 s in two runs
of three, and the nodes took over 20 s to be ready. Recovery from losing every node was slow too.

We reproduced it on one machine: 6 processes of 2 cores each in three zones, 32 shards, 18,000 devices and 8,500 edits a second,
with one zone killed for 10 s. A temporary build counted, each second, every Raft message and the time spent reading the log.
The machine and its disk were shared and busy, and each figure is one run.

## What we suspected, wrongly

That devices waited at a node which was not ready; that leadership was handed over too soon; that links were stale; that the
fence polled too slowly. None of these showed. The node that was stuck had passed the fence, heard its leaders, and led nothing.
The first profiles showed nothing either: they were of the returning node that recovered.

What did matter is that **one goroutine steps every group, and it also reads the log.** While it reads, the node sends no heartbeat
and stores no entry. We keep one, since it lets one fsync serve every group, and took the reads away from it.

## 1. The returning node read a term for every message

To check a message from its leader, a follower needs the term of one of its own entries. Dragonboat gets that by reading the
entry. On the stuck node that took about 3 ms; we think because the seek unpacked large blocks, which the log's small cache does not keep.
Leaders go on sending 600 to 2,200 messages a second until they hear a rejection, and that is sent only when the step ends.
So each step found more waiting than the last. The node spent 99% of its time on 300 reads a second, and answered nothing for up to 14 s.

The log store now keeps, in memory, where each term begins (today in [`log.go`](../internal/replication/replica/log.go)).

## 2. Its leaders sent the same entries hundreds of times

When that step ended, the node answered hundreds of heartbeats at once. For each answer from a follower that has rejected
entries, Dragonboat reads and sends up to 2 MiB of them again. One healthy node read 440,000 entries in a second, and did nothing else;
another lost its quorum. **That was the stall that users felt,** and it came when the returning node woke, 16 to 26 s after it started.

A leader now hears one such answer in 300 ms from that follower, until it acknowledges something
(today in [`leadership.go`](../internal/replication/replica/leadership.go)). The rest are dropped, as a network may drop them. Dropping the repeats on their way
out would not have saved the reading.

| After the zone returns | Slower node ready | Longest stall of a shard, or worst second's ack p99 |
|---|---|---|
| Before, two runs | 49 s, 33 s | Stalls of 4.2 s and 5.7 s |
| With 1 and 2 | 1.7 s | 23 ms |
| With all that is here, three runs | 1.4, 1.1, 1.3 s | 58, 54, 57 ms |

We did not measure 1 and 2 apart. The trouble did not come every time: in two other drills before the change, every node was ready in under 3 s.

## 3. A start read the whole log again

Dragonboat starts a replica at its last trim, and reads every entry since, only to skip those that the state has. That is up to
100,000 for each replica. Until it is done the replica applies nothing new, and will not stand for election. Syncing the state each
second, our first attempt, did not shorten this.

Trimming more often would have, but after a restart Dragonboat cannot send anything from before the last trim, so a follower a few
entries behind would need a whole snapshot. The fence, though, has just asked every voter where its log ends. So a replica that starts now
trims its log to 1,024 entries short of what it has applied and all of them hold, and never past a change of members.

| All 6 restarted, 6 million records, no load | Entries read by a node | Ready |
|---|---|---|
| Before, two runs | 430,000 to 730,000 | 2.1 to 4.6 s |
| After | 15,000 | 1.3 to 1.7 s |

Every entry is still read once, for damage, when the store opens.

## 4. A first edit read every id of its space

After a restart every space is edited at once. An id is now looked up alone, and a space's index is read whole only when its
lookups, or the backlog in hand, would cost as much (`state.go`). The price of a lookup, 128 scanned
ids, is an estimate.

With 6 million records and every node killed, two nodes spent 1.4 and 2.7 s in apply in their first two busy seconds. With the
change they spent 0.5 and 1.1 s. That run's first acks were no sooner, since two nodes took 2.5 s longer to open their stores.

## 5. A device gave a silent node 12 s

It pinged after 2 s, and waited 10, in case the Ping was behind a large message on a slow link. It now waits 3 s if all that it is owed
is the verdicts on a small push. A link that really is that slow costs one reconnection, and then gets 20 s.

With a zone paused for 10 s, its devices' edits used to wait until the processes were killed. Now many were acknowledged after 5.2 s, and
the longest stall of a shard fell from 12.6 s to 5.1 s.

## On real machines

Six servers of 4 cores in three zones, with 36,000 devices, 17,000 edits a second and 1.1 million records. A zone lost power, and was started
again 10 s later. Neither run had a violation.

| | Its nodes were ready in | Worst second's ack p99 after its return |
|---|---|---|
| Before, first zone | 8.7 and 37 s | 21 s |
| Before, second zone | 3.6 and 5.6 s | 0.6 s |
| After, three zones in turn | 1.0 to 2.1 s | 0.26, 0.41 and 0.20 s |

The loss itself cost 1.5 to 2.5 s. With all six down for 5 s, they were ready 3 to 8 s after they started, and the slowest ack took 15 s, where
ten nodes had taken 17 and 24 s.

## What is left

- The slowest ack of that drill was still 14 s. A device may go next to another silent node, where it waits 5 s or more to connect.
- A device that sends nothing notices a silent node only after 40 s, and gets no changes meanwhile. We left that alone, by reasoning
  and not by measurement. No edit waits on it. A mobile radio stays awake for some seconds after each packet, so a Ping every 15 s would about double
  what an idle tablet spends on its connection, all day, to notice a rare fault in 25 s. And an app that needs fresh data, as when it comes to
  the front, can call `synced()`: the device is then waiting for an answer, and leaves a silent node after 12 s.
- After every node has been down for 5 s, devices are backing off, for up to 10 s. Two thirds were back when the nodes
  were ready, and the slowest ack was 15 s.
- With 3 of 6 nodes killed for 10 s, the longest stall was 12.8 s before and 12.5 s after. We did not reproduce the 29 s of the real machines.
