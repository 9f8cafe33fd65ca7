# Knowing which devices are on which version

## The problem

Before retiring a version, an operator must know who is still on it. That includes devices that are
offline, so the gateways' connections are not enough, and devices that only read or are refused, so the
logs are not enough. The fleet is 180,000 devices, of which 60,000 may connect in two minutes, and none
may wait for bookkeeping.

## Options

These were reasoned, not built.

| Where | Why not |
|---|---|
| Each node's memory, gathered on demand | A rolling restart forgets exactly the devices that matter: those that are away |
| The directory | Small and on the path of failover; it should not take a connection storm |
| A proposal in each Hello | The device waits for an fsync, and a shard without a quorum shuts it out |
| Batches to the shard that the device hashes to | With 30 nodes and 64 shards, 500 devices a second leave batches of one: 500 proposals a second |
| **Batches to four shards, every 250 ms** | Chosen: 16 proposals a second for a node unless batches fill, and none when nothing happens |

The cost of the choice is that the counts need shards 0 to 3. `migrate status` then lists the versions
without them, and says so.

## Measured

`BenchmarkCensusOf180000`, on one node of a busy shared machine with `GOMAXPROCS=4`, one run:

| | |
|---|---|
| What a Hello pays, to queue a sighting | about 1 µs |
| 180,000 sightings at once, until all are counted | 0.8 s |
| One census of 180,000 | 104 ms |

A census scans every device. Counters would be faster, but could not say who was seen within a week,
and 0.1 s is enough for a person.

## Which sighting is the last?

A device upgrades and connects to node B, while node A has yet to notice that its old connection is dead.
When A does notice, it reports the old version. By log order that would win. So a sighting carries the
time at which the device was last *heard*, and the later time wins.

That alone would let a node whose clock is years ahead pin a device for years. So a sighting that seems
more than ten minutes late is taken to show a wrong clock, and the log's order decides. A connected
device is reported again every five minutes, so a mistake from a smaller skew does not last. No promise
depends on any of this: a wrong clock can only make a report wrong.

## Left out

Devices are never forgotten, and each takes roughly 100 bytes. Sightings that wait in a node's memory
are lost if it dies, and past 50,000 for one shard they are dropped.

The four shards have since become up to 256: see [reports from devices](device-reports.md).
