# A rollback after ten million edits

> **Measured on the first core,** which has been [replaced](the-switch.md).

Two claims were to be shown. After 10 million edits under Fernhollow's bad version 6, its rollback with the
amendment, late backlogs and version 7, every record is right at versions 1, 5, 6 and 7. And the rollback takes
effect within 5 s, in a time that does not grow from 100,000 edits to 10 million.

Every record was right, and the slowest rollback took 1.17 s. The time did not grow once the servers had folded
the edits. Straight after them it was longer: about twice in two runs, and over ten times in one.

    make build
    lab/bench/rollback.sh                           # 10 million: about 4 minutes, 16 cores and 20 GB
    lab/bench/rollback.sh --set waves.0.edits=32    # 100,000

## The run

`lab/scenarios/rollback.yaml` has too many records to record them all, so the reference translator sees a sample.
`rollback-checked.yaml` keeps the edits and shrinks the rest: three nodes, 6,000 devices, 624 spaces of 500
records, 2,000 live edits a second, and a fifth of the usual share of deletes.

2,500 devices bring the edits in 60 s. At 67 s another 1,000 begin to return with 600,000 more of version 6, and at
68 s comes the rollback. Version 7 is published at 78 s. Then 500 devices return upgraded, with backlogs of version
6, and 500 with backlogs of version 7. Only the size of the first backlogs differs between the two runs. In the
second of the rollback, each had 4,097 devices connected and applied about 27,000 edits.

The checker holds a history in memory, so 12 workers each record a part with `--check-later`, and the parts are
checked six at a time. A part of a million edits took about 3 GB.

## The time

From when the rollback was due, until it was in every shard's log and every node showed it; and until the last
device that was connected had the entry. The edits are those applied under version 6, by `migrate impact`, 4 s
before the rollback (54 s in the last row). The last two columns are for the second of the rollback. These are all
the runs that were made.

| Edits under version 6 | Every node | Every device | Median ack | Fold debt, all replicas |
|---|---|---|---|---|
| 102,515 | 53 ms | 40 ms | 4 ms | 0.3 million |
| 102,560 | **91 ms** | **70 ms** | 5 ms | 0.3 million |
| 102,606 | 60 ms | 45 ms | 5 ms | 0.4 million |
| 10,251,989 | **1,170 ms** | **938 ms** | 96 ms | 26 million |
| 10,319,315 | 110 ms | 82 ms | 5 ms | 17 million |
| 10,319,391 | 125 ms | 103 ms | 6 ms | 16 million |
| 10,319,050, and 50 s to fold them | 73 ms | 76 ms | 5 ms | 0.4 million |

The nodes and the workers shared 16 cores of a machine that was busy with other work.

We expected the two sizes to be level, and they were not. But the larger also leaves the nodes folding, so we added
the last run, with the rollback and all that follows it 50 s later:

    lab/bench/rollback.sh --set events.0.at=118s --set events.1.at=128s \
        --set waves.1.at=117s --set waves.2.at=130s --set waves.3.at=130s

It is about level with the small runs. That suggests that the time follows how busy the nodes are, and not how many
edits they hold, but it is one run. In the 1.17 s run, test suites were running on the machine and ordinary acks
were twenty times slower too. We did not profile it, so that cause is inferred.

## What was checked

In all seven runs, with no violation:

- **Every edit of every space** was replayed through `lab/history/reference`: 11.7 million in a large run, and
  1.26 million in a small one. Each was logged as it was written, and had the verdict that the reference gives.
  About 2% were rejected in a large run, because their records had been deleted.
- **Every record, at each of versions 1 to 7**, was read through the HTTP interface at the end, and equals the
  reference's view in every field.
- The fleet's [own checks](../lab/fleet.md#what-is-checked), with 60 replicas and 12 SDK clients compared with the server.

We counted the first large run's history apart from the server's counters. It has 10,373,433 edits applied under
version 6 before the rollback's entry, 818,564 after it, and 96,127 under version 7. Each version's final read has
592,647 inspections, and their 278,241 photos.

To see that the check can fail, we put the bad lenses back into the rollback's entry, in one part of that history.
All 364 final reads of inspections (52 spaces, 7 versions) then failed, as in `depth_cm reads as 39, and should
read as 3.9000000000000004`.

## What was not

- Records were compared at the end, not at the instant of the rollback. The time is that of the entry's arrival.
- Each record was read from one node, not from all three.
- The reference shares the compiled schema and the expression evaluator with the server.
- No node failed, and the network was loopback.

## The five seconds that were not the rollback's

A later run on the second core reported 5 s until the rollback was on every node. We expected to find it queued behind backlogs. But a rollback with an amendment now waits for up to half of `--http-wait`, which is 5 s, for merged values to be repaired, and the report timed the command.
It now times until every node's own catalog has the entry, and a repeat of the rollback has found it in every shard. Nodes are also [told of a new entry at once](serving-without-the-directory.md), where they used to ask each second.

With 900 devices and 750,000 edits under version 6, on three saturated cores of a busy machine, two runs took 163 and 324 ms to reach every node, and 70 and 137 ms to reach every connected device.
The returns after it had a p99 of 14 and 19 s, against 0.4 s before it. About half of the leaders' time then went on replaying the histories of records that late edits touch.
