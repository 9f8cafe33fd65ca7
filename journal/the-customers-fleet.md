# The customer's fleet and its three failures

## The question

Does Fernhollow's fleet get through the brief's three failures, alone and together? That is 180,000 devices and 90 million records on 30 nodes, at 40,000 edits a second. One machine had played a fiftieth of it, on three nodes that each hold every shard.
The same cluster was also the smallest that we had for a second question: what waits when a zone fails, where the other two should have the cores for the whole load?

**It gets through all of them, and loses nothing. The storm alone is nearly on time. The other two fill these machines for minutes, and the rollback is the worst.**

## The method

There were 30 servers of 5 cores, 20 GB and 24 GB of disk, in three zones, with TLS, auth, fsync and default settings, and 12 generators of 6 cores. Devices were 60 ms away, and [began as real ones do](../lab/fleet.md#what-is-easier-than-in-the-field).
The network's tunnels take 1 to 1.5 cores of each machine, and we never saw a machine use over 4.2, so **a node got about 2.7 cores at most, and all of them about 85.** `lab/bench/machines.sh` made each run, once. Processors differ by up to two times between machines.

The first three columns ran in turn on the same data, with a storm with faults after the first, and with the code of "Start the fleet's devices as a day's use leaves real ones". Their nodes were held to four cores.
The last had fresh data, five cores, [a cheaper generator](a-cheap-fleet.md) and [the fix to publications](bugs/a-new-version-stalls-live-edits.md). Two weeks away was a true 14 days of colleagues' edits. No real SDK rode along, and there were no photos.

## Where the time went

**The limit** is the time in which devices arrive, plus 0.35 s for one return. Computing at its floor of 26 µs an edit would add to that only where 90 million edits arrive in 30 s.

| | The storm | A migration while a quarter are away | A rollback after 10 million edits | All together |
|---|---|---|---|---|
| Scenario | `storm-distant` | `long-offline`, with 336 h of absence | `rollback` | `three-failures` |
| Devices that return; their edits, in millions | 60,000; 57 | 45,000; 90 | 19,000; 15 | 105,000; 130 |
| **The limit** | 120.4 s | 32 s | 110.4 s | 120.4 s |
| **Until the last had synced** | **121 s** | **198 s** | **365 s** | **301 s** |
| A server's last device: half of them; 90%; the last | 121; 121; 121 s | 181; 191; 198 s | 354; 361; 364 s | 213; 271; 301 s |
| Everything was folded and repaired | 133 s | 264 s | Over 566 s | Over 460 s |
| A return: typical; slowest 1% | **0.40; 1.24 s** | **47; 133 s** | **9.1; 262 s** | **1.9; 132 s** |
| The typical one waited for: a socket; verdicts; its turn; changes | 0.14; 0.2; 0; 0.06 s | 7; 16; 5; 18 s | 0.2; 2.4; 0; 0.3 s, before the rollback | 0.2; 1.0; 0; 0.3 s, from the outage |
| A live edit's ack: typical; slowest 1% | 0.10; 0.62 s | 0.5; 86 s | 0.5; 116 s | 0.15; 4.7 s |
| A change of the catalog reached every connected device in | | 0.85 s | 2.1 and 3.3 s | 0.37 and 3.5 s |
| **The servers' 150 cores, until 90% had drained** | | | | |
| Nodes computing; nodes in the kernel | 33; 15 | 54; 17 | 58; 21 | 63; 21 |
| The tunnels, and whatever else ran beside the nodes | 27 | 34 | 31 | 33 |
| Taken by the hosts; idle for a disk | 5; 3 | 3; 3 | 3; 4 | 4; 2 |
| Idle otherwise, of which 30 were never seen in use | 67 | 39 | 33 | 27 |
| Threads of nodes that were ready and had no core | 27 | 44 | 53 | 71 |
| MB a second: sent; written; read | 500; 1,355; 181 | 1,281; 1,819; 562 | 450; 3,122; 1,478 | 1,159; 3,295; 854 |
| Generators were late, at p99 | 0.38 s | 85 s | 1.1 s | 0.03 s |
| **Edits found in the logs, in millions; lost or rejected** | 63; none | 358; none | 29; none | 286; none |
| Violations | 0 | 0 | 6 | 5 |

**The eleven violations were the checker's.** Each said that a log went on past the place at which its devices had synced. The fleet waited for folds, and not for the repairs that follow an amendment.
In the last run we read those five logs, and each went on with repairs that were made during the check. The other run's data was gone by then, but its six were neighbouring spaces of two groups, and two nodes were still repairing. [The fleet now waits for both](bugs/fleet-checks-before-repairs-end.md).

## Why the last were last

- **The storm: our instrument.** One generator had half of the slowest 1%, and no server had over 7%. With the cheaper generator, the p99 was 0.54 to 0.70 s in each of the first four periods of ten seconds of a later run.
- **The migration: busy machines.** Three million edits a second were offered, and at best a million were decided. Generators were full too. Live edits waited as long as backlogs, and 22,000 connections were given up as silent. One node then had 43% of the slowest, with nobody relieving it.
- **The rollback: busy machines, and short disks.** It followed the 358 million edits of the run before, so a node had 12 GB of state and 7 GB free, and its scratch file held a fraction of its pages. So 250,000 edits a second already filled the nodes. After the amendment they decided about 60,000.
- **Together: the rollback.** For its first 70 s the cluster decided 1.25 million edits a second, at 73 µs each, and those who returned in the first 40 s took 0.73 s, or 8.5 s at p99. After the amendment it decided 0.15 million at first, and about 0.4 over the next two minutes, and a return took 30 to 55 s.
  Each edit to the amended field first repairs its record, and the sweep folds and repairs every space meanwhile. Three quarters of the slowest 1% were on one node, which was full for three and a half minutes.

## A zone fails

This is the storm again, with one zone cut off for 20 s, and another killed for 20 s about a minute later. Neither run had a violation. The second has the changes to leaders, deputies and dialling up to "Record what the fleet's changes and the ledger's test gained", fresh data, and faults that came 10 s later.

| Returns: typical; slowest 1% | Before | After |
|---|---|---|
| All 60,000 | 0.44; 17 s | 0.41; 7.2 s |
| Those of the cut's first ten seconds | 2.1; 20 s | 0.9; 7.4 s |
| Those of the ten seconds after it healed | 0.48; 11 s | 0.44; 1.3 s |
| Those of the ten seconds in which the kill fell | 1.3; 31 s | 1.2; 17 s |
| The slowest of all | 37 s | 23 s |

**A zone that is cut off cost no more than a killed one.** In the first run two nodes had half of the slowest. Both were slow machines, to which the planner had left one or two shards. Each then won three or four more, cold, and nothing relieved it for 20 s, while other survivors had room.

## What we got wrong

- **We first blamed a queue.** The survivors used 48 of their 80 cores, and one had 775 transactions waiting at a turnstile, so we took that for a limit on idle cores. But the tunnel had the rest of that node's cores. It was simply full.
- **We expected the two weeks to be too dear to play.** They took under four minutes, since only crews with an absent device need them.
- **We ran the rollback on data that had nearly filled the disks,** so its column mixes two causes. The last column has the rollback's own cost.
- **We lost five minutes of the cluster** by starting nodes before their killed forerunners had let go of their ports.
