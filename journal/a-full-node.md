# What a full node does first

## The problem

The slice's nodes are just short of CPU, so a few percent decide whether a queue forms. We looked for work that a node does less well, or need not do at all, while returning devices wait for its cores.

Its [pressure](pressure.md) does not show that state. Backlogs stand back for everything else, so timers stay prompt: the gauge read 0.08 and 0.03 before and after a storm in which the nodes were 17 s behind.
The sign that we use is [the line of backlogs](shortest-first.md) for a core. One token has at most one push in that line or on a core, so it cannot give the sign by itself.

The trials had two nodes side by side, each with one core, a 144th of the fleet and no other replicas. The machine was very busy, and each row is one run. Such a node has too few live edits for [beats](beats.md), so it gains more from any gathering than the slice does.

## Longer stretches

A backlog stood back every half millisecond. Each time, the live edits and the backlog had to fetch their code and data again, and the live edits came singly.

| | 0.5 ms | Longer | |
|---|---|---|---|
| Two nodes: µs for an edit; the outage's p99 | 122; 6.0 s | 111; 3.2 s | 4 ms. The median ack went from 125 to 152 ms |
| One node that switched every 2 s: backlogs' edits for a second of CPU | 7,500 | 7,900 | 2 ms |
| Likewise | 7,100 | 10,200 | 5 ms |

When it switched every 0.3 s, 4 ms seemed to gain 45%. That overstates it, as the last row may, since live edits that wait in one period are paid for in the next.

A stretch is now 4 ms while another backlog waits for the core. It also grows with the node's cores, since any core's round serves them all: 2 ms on eight. The goroutine that decides a merging crew had spent 12% of its time standing back.

## Deputies wait for a lull

To follow the log costs a deputy 4.5 µs an edit. [We had kept that on in a storm](warm-leaders.md#what-it-costs), because a failure costs most then. A deputy that has once been warm now stops while backlogs wait for its cores, and catches up when none does.
By reasoning, a failure then costs the new leader up to 3% of the time for which it has been full. Such a node could not have taken on half as much again in any case. A cold shard is warmed as before.

## What lost: more patience

A backlog of 2,000 edits lets those of 600 pass for only 1.8 s, which protects them little in a lasting overload. We tried 5.6 s.
In one pair of runs the outage's p99 was 3.9 s against 4.6, and that of the long backlogs 13 s against 11. In a heavier overload they were 2.7 and 33 s, since a long backlog waits again with each push. So it only moves the queue, and we kept the order as it was.

## Hot crews

**On real machines, a crew of 200 waited about 3 s for changes after its verdicts. That is its link.** We played one such crew alone, on an idle node.
Its last devices had missed 63,000 edits, and were sent 7.1 MB: 4.9 of pages, and the rest of the tail and conflicts. At 20 Mbit that takes 2.9 s, and their p99 was 3.35 s. To fold three times as often would save at most 0.6 s.
Only results that do not repeat a whole text or array would do much more.

**A fold could stall the merging crew for 1.5 s.** It drops marks that are mostly of created records, which is meant for imports. A crew that creates one record in twenty edits soon meets that test, and its leader then read a long tail again and derived every head.
The test now counts steps, and not records.

**`hot-crew-merging.yaml` still misses its 3 s.** On eight cores of a machine with a load of about 100, its p99 was 6.1 s. That run had all of its checks, with the judge of histories, and no violation.
It had been 7.1 s before this work, and 8.2 s with only [the tail's links](batches.md#the-tails-links) and some timers. Each is one run, and we have none on a quiet machine.
By those timers, the space's one goroutine spent about 40% of its time on the edits themselves, 18% on preparing forecasts, 10% waiting for them, and 4% waiting for results to be packed.
