# Why is this technician not syncing?

## The problem

In a trial of the product as a new user, three technicians held unsent work. One token had expired, one was revoked, and one tablet had no signal.
The operator's list showed three rows that were alike, and the log had `subject=""`. Nothing said how much work a retirement would strand.

The answer must cost a sync next to nothing, and hold for 600,000 devices on 1,000 nodes. [Presence](presence.md) did not: each node proposed to each of four shards
four times a second, which is up to 4,000 proposals a second for each of those shards.

## What a device says

| Option | Outcome |
|---|---|
| The server works it out from pushes | It never reads the push of a device that it refuses, and cannot see files or dismissed rejections |
| A request over HTTP | Another connection, on links that barely carry one |
| New last fields in Hello | They would say what the device held before it synced, and nothing afterwards |
| **A Report frame, behind Hello and again when synced** | Chosen. An empty one takes 14 bytes, and one of 600 edits a day old 17. It adds no round trip and no commit on the device |

A report has ages and not times, so a clock that is set wrong does no harm unless it has been changed since the edit. A brief connection leaves out the first report, so the shortest connection that works is no longer than it was.

The first plan reported only the work of the user who is signed in. But if Ana works offline and hands the tablet to Bo, she never reports that work. So a report also counts the other users' work,
and a retirement needs only the tablet's last sighting, whoever's that is.

A Go program often calls `Sync` and closes at once, before its sender has run again. It would seem to hold its backlog for ever, so a session that stops spends up to 50 ms on a last report.

## Where it is kept

These were reasoned, and only the last was built.

| Option | Outcome |
|---|---|
| The four shards, with nodes sending less often as the cluster grows | To hold each to 50 calls a second, 1,000 nodes would wait 20 s. A node that dies loses that much, and the collector of files relies on sightings |
| The shard that the subject hashes to | One read answers the command. But a shared tablet lies in several shards and counts twice, and a fleet with one subject lies in one |
| The same as an index, beside the rows by device | Two writes that can disagree, to save a scan that takes 0.1 s |
| Every shard | With 4,096 shards nearly each sighting is a proposal, and each question 4,096 reads |
| **Up to 256 shards, by device, whose leaders join what all nodes send** | Chosen |

The earlier entry turned down many shards because each node's batches would hold one sighting. That was true only while nodes made the batches. A leader now proposes at most twice a second, unless 2,000 sightings wait.
In a test on a simulated clock, 1,000 calls within a second became 3 proposals. A call returns after its commit, so a node still sends again whatever a dead leader held.

By arithmetic, 600,000 connected devices make 2,000 sightings a second, or 8 calls a second for each of 256 shards. The cost is more, smaller calls between nodes: at worst one for each sighting.
Only the shards that a cluster began with hold sightings, so one that began with 16 and was split keeps 37,500 devices in each, at 125 calls a second. A count of all devices, and so the collector of files, now needs all of those shards and not four.

## Tokens that fail their check

Anybody can send one, with any subject. Rows of their own would let a stranger fill the store, and a device's id is no secret, so an ordinary sighting would let one move a tablet to another version or report its queue empty.
So such an attempt only adds a refusal and a claimed report to a row that exists. Claimed counts are shown where they are higher, since no work can have been delivered without a good token.
Somebody who knows a device's id and subject can therefore raise a false alarm, but cannot hide work. With no row, the attempt falls in one of 256 places of its shard, and counts in no total.

## Measured

`BenchmarkOneSubjectAmong600000`, with 256 shards on one node, on four cores of a shared machine. These are three runs:

| | |
|---|---|
| To store 600,000 sightings, one shard after another | 3.1, 3.1 and 3.2 s |
| To find one subject's devices | 85, 98 and 103 ms |
| To work out the gauges of all shards, which the cluster does once a minute | 0.33, 0.36 and 0.27 s |

Nothing was run on many nodes, and a storm was not timed before and after. The load generator's devices send no reports.

## Left out

`devices forget` deletes rows, and is not on the list of erasures, so a restore undoes it. Sightings never expire, though the gauges drop a device after 30 days.
