# One rule for moving leaders

> **Partly replaced.** Shards [now rest for a minute, and stay in an overload](handovers-among-full-nodes.md).

## The problem

On [60 real nodes](where-the-time-goes.md#the-whole-fleet-again-and-with-faults) the storm's p99 was 21 s while over a quarter of the cores idled, and the planner moved 145 to 300 shards a minute.
It had grown [two rules for load](full-nodes.md#two-rules), a mark for steal with four cases of its own, and a pin of a minute to keep those from undoing each other. Its simulation had promised 0.6 s.

So we first made the simulation as harsh as those hosts. They steal 18% on average, seven eighths of it from half of the nodes, in spells of 45 s and up to 70%. The planner hears of that a second late, and a handover costs what we measured.
The old rules then gave 7 to 25 s with cores idle, much as the real nodes had. Tracing its slowest nodes showed why.

- **The pin held a shard on a node whose spell had just begun.** Shards move to whichever node is calm, and those are the ones whose spell is yet to come.
- **A taker had to stay under 85%,** so a node at 200% kept a shard that would have taken another to 90%.
- **A slow mark came 30 s late and lasted three minutes,** in which a node with room could take nothing. Each change of a mark also made 4.5 replicas unpack a shard, as new deputies.

## What a handover costs

| | Measured | How |
|---|---|---|
| A connected device that follows | About 1 ms of the new leader's CPU, which is ten seconds of that device's live edits. Two thirds is TLS | Three local nodes, with 3,100 devices moved by hand. One run, on a busy machine |
| A returning device that dials the old leader | 14 ms at the median, and 43 at p90. The p99 did not differ | 30 real nodes: 6,722 returns to moved shards, against 22,053 to others at the same time |
| The same, in the 15 s after the move | 71 ms at p90, and one device in twelve dialled twice | 1,104 returns |
| An heir that is not the deputy | The handover came 4 to 42 s late | [A bug](bugs/a-full-node-waits-for-a-cold-heir.md), now fixed |

**We had taken the moves for the harm, and they were not.** At full size one costs about 4 s of a core, so even 300 a minute are a tenth of the CPU. The harm was in where shards went, and in those that could not go.
To forward a return costs its device far less than a second handshake, so only a node that is 80% busy sends one on. In the simulation, never to do so took the p99 from 1.5 to 2.1 s.

Connected devices now follow at no more than 60 a second for each core. Before, one sweep without pressure let all that were overdue go together.

## The rule

Each second, every node finds its best handover: the one that leaves the busier of the two least busy. It adds up how long its devices wait, times the share of its load that the taker would be without.
**When that sum reaches the price of a handover, the shard moves.** So a full node acts in a second or two, and one that is merely busier in a minute or more. The sum fades while no handover would help.

The longer that devices wait, the more a node's load is that of the last three seconds, and the less that of the last two minutes. So folds, which fill idle cores, move next to nothing.

    go test ./internal/replication/placement -run xxx -bench Storm -benchtime 1x

The figures are a return's wait in the queue, as medians of 16 seeds. We chose the constants on 16 others, but mended the rule with these in view. The old rules also have the old deputies, and the old wait for a cold heir. Unless it says otherwise, a case has 54 nodes and 256 shards, and a storm of two minutes.

| | Old: p99; its worst seed | Moves | New: p99; its worst seed | Moves |
|---|---|---|---|---|
| 4% of steal, at 1.3 times the storm's rate | 0.5; 0.9 s | 47 | 0.5; 1.0 s | 30 |
| 18% | 9.6; 38 s | 157 | **1.6; 2.3 s** | 138 |
| The same, 30 s after the first edit | 6.6; 21 s | 183 | 1.6; 2.4 s | 152 |
| 30%, at 0.8 times the rate | 25; 40 s | 212 | 1.6; 3.0 s | 145 |
| 18%, at 1.8 times the rate, which overloads all | 93; 99 s | 47 | 65; 83 s | 110 |
| 10%, at 0.8 times the rate, with a zone lost for 20 s | 8.0; 13 s | 80 | 3.3; 5.2 s | 115 |
| 10%, with a hot space in 60 shards | 7.1; 23 s | 87 | 0.6; 1.0 s | 84 |
| 18%, on 30 nodes with 128 shards | 7.9; 32 s | 67 | 1.5; 3.9 s | 61 |
| 18%, on 3 nodes with 12 | 0.5; 32 s | 3 | 0.3; 19 s | 2 |

It costs two things. The day's load is spread less evenly, since there are no chains of handovers: on calm hosts the busiest node has 1.28 times the mean, where it had 1.18. And an overload or a lost zone moves more shards.

### What we tried on the way

These are on 18% of steal, each with the rule and the simulation as they then stood.

| | p99 | Moves in the storm |
|---|---|---|
| With the pin of a minute; of 15 s; with none | 7.7; 2.5; 2.0 s | 173; 194; 202 |
| A taker must stay under 85%; under 100%; only under the giver | 5.4; 1.2; 1.2 s | 143; 206; 207 |
| Usage over 3 s, as it is; 2 s; 1 s | 1.4; 1.3; 1.2 s | 217; 269; 386 |
| The price as it is; twice that | 1.5; 1.9 s | 135; 114 |
| Each second, 2% of a shard's devices follow it; 6%; 20% | 1.3; 1.2; 1.4 s | 187; 206; 252 |
| Handshakes cost nothing | 1.1 s | 186 |
| With a zone lost: a stand-in keeps its shards; it may pass them on | 5.4; 4.1 s | 106; 135 |

- **Our first form passed hot shards around.** A hot space's queue made each of its leaders look full, and 410 shards moved. But a node that is short of CPU delays all of its shards. So its wait is now the one that three quarters of its work has, and under 90 move.
- **A shard may be dearer than its pushes say.** Its node then looks slow, and so does the next. So the more of a node's work one shard is, the more of the node's cost is taken to go with it, less the steal. A shard that moves again soon also rests three times as long each time, from 4 s.

## What real nodes then showed

The rule as first landed is that of "Move leaders by one rule, which counts the price of a handover". The simulation had missed four things.

| What happened | The cause, and the change |
|---|---|
| **Three nodes at eight times their capacity collapsed,** from 15,000 verdicts a second to between 500 and 4,000, after nine handovers among them | Their queues differed enough to make each move look good. In the simulation, such moves had cut an overload's p99 from 93 s to 46. Now a node that uses 85% of its CPU takes a shard only from one with twice the load, and none if its own devices wait for a second. The same run then held about 12,000 |
| Takers seemed to have loads of 150% early in a storm | A live edit is dearer than the eight units that it counts for, so costs halve when a storm begins. A node's cost is now remembered against the median node's |
| Nine shards moved as a storm ended, from nodes with loads of up to 700% | The same, the other way round. No load is now above that of the moment |
| A node of one core was full for 15 s and kept its shards | With a return a second, a shard's queue is mostly empty when we look. Nodes now also count by how much their answers were late |

To forbid every move that leaves the taker over 100%, unless the giver has twice that, still let nine shards move in that overload. It also took the simulation's worst seeds from 3 and 5 s to 9 and 17.

On 30 real nodes that lost two zones in turn, the p99 fell from 17 s to 7.2 with the first form of the rule. That is one run of each, and the second also had other changes.
While a zone was away, no handover that we could time came more than 1.1 s after it was planned.

### Three local nodes

    make bench-zones FLAGS='-nodes 3 -generator-cores 1 -faults spells -down 30s -load 2.8 -spaces 300 -records 500'

The two binaries differed only in the changes of this page, and ran in turn on a busy machine. Two of the nodes each lost over half of their core for 15 s. No run had a violation.

| | p99, in seconds | Slowest | Handovers |
|---|---|---|---|
| Old | 5.4, 7.5, 1.8 | 8.0, 10.9, 2.4 | 7, 9, 4 |
| New | 2.3, 5.4, 5.0 | 4.3, 8.5, 7.4 | 3, 6, 6 |

**These show no gain beyond the noise.** The simulation predicts little for three nodes too.

### Nine nodes on a quiet machine

    make bench-zones FLAGS='-nodes 9 -generator-cores 14 -faults spells -down 30s -load 2.8 -spaces 900 -records 500 -binary BINARY -generator NEW -keep DIR'

The old binary was `39ea28e7`. The new one was `26e96574` with the fixes of `0bbbee7b` and `6f8e5164`, and nothing else. They ran in turn on 32 cores that did no other work, with the same generator.
Five of the nodes each lost over half of their core for 15 s, while 3,063 devices returned. No run had a violation.

| | p99, in seconds | Slowest | The p99 of acks, in ms | The servers' CPU seconds | Handovers logged, from the nodes' start |
|---|---|---|---|---|---|
| Old | 3.90, 0.82, 0.93 | 12.4, 2.1, 1.7 | 1,155, 177, 184 | 247, 228, 224 | 25, 9, 7 |
| New | 1.11, 0.65, 0.97 | 4.2, 1.0, 2.4 | 241, 141, 200 | 229, 218, 221 | 6, 4, 11 |

**These show no gain either.** The median p99 was 0.93 s with the old rules and 0.97 with the new, which is within the old runs' range.
The old rules had one bad run, in which they planned another leader 20 times and the generator's lag had a p99 of 25 ms, against 3 or 4. The new rule had none, but three pairs cannot tell that from chance.

The case is mild. Uncrowded nodes were mostly 50 to 70% busy, and in the other five runs at most two moves were planned. Spells in the simulation last three times as long.
We have no pairs with longer spells or more load, so the rule's own gain is still only simulated.

## What a full node can shed without a handover

Little. We profiled the two fullest of those nodes in the first run. Reading cold records took 12% of their CPU, handshakes 8%, queries 7% and warming 3.5%, and folds did not show. We found no work that was done twice.
**Backlogs got only 11%,** since they stand back for everything else. So a node that is a little short of CPU puts all of that on its returns.

Their order is also poor in one way. A backlog waits for a core, and then again behind up to 900 rounds of live edits at the leader's turnstile, once for each commit.
To let it pass those would cost live edits' acks, and save some CPU, since rounds that wait take more edits each. We did not try it, as only a large node has such a line.

## What is left of slow marks

A sick disk is still marked, since CPU does not show it. On real nodes with no idle time, syncs took 6 to 14 ms for want of a core, so such a node must now be four times as slow again.

Steal marks a node only in a quiet cluster, where the others have room by definition, and only while it is rare. That removed the shares of idle time and the handing back.
A busy cluster's node with much steal now keeps what it can carry, so its acks are slower than if it led nothing. On 30 real nodes, returns at nodes with 40 to 50% of steal had a median of 438 ms, against 360.

## In the way

- **A spell's first seconds.** Usage is over three seconds and reaches the planner a second later, so about 4% of the simulated returns still wait for half a second. A window of one second gained a seventh, for 78% more moves.
- **A shard has only two other replicas,** and only one while a zone is away. On the real nodes, a stand-in with nine or ten shards took 13 s to lose more than one. We believe that those replicas were as busy, with handshakes.
- **The sweep of overload allows no handover, and still sees some:** 7 at four times the capacity, and 14 at eight, in one run on a quiet machine. Verdicts no longer collapse.
