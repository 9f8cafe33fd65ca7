# One rule for moving leaders

## The problem

On [60 real nodes](where-the-time-goes.md#the-whole-fleet-again-and-with-faults) the storm's p99 was 21 s while over a quarter of the cores idled, and the planner moved 145 to 300 shards a minute.
It had grown [two rules for load](full-nodes.md#two-rules), a mark for steal with four cases of its own, and a pin of a minute to keep those from undoing each other. Its simulation had promised 0.6 s.

So we first made the simulation as harsh as those hosts. They steal 18% on average, seven eighths of it from half of the nodes, in spells of 45 s and up to 70%. The planner hears of that a second late, and a handover costs what we measured.
The old rules then gave 7 to 26 s with cores idle, much as the real nodes had. Tracing its slowest nodes showed why.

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

The figures are a return's wait in the queue, as medians of 16 seeds that we did not tune on. The old rules also have the old wait for a cold heir. Unless it says otherwise, a case has 54 nodes and 256 shards, and a storm of two minutes.

| | Old: p99; its worst seed | Moves | New: p99; its worst seed | Moves |
|---|---|---|---|---|
| 4% of steal, at 1.3 times the storm's rate | 0.5; 0.9 s | 52 | 0.5; 1.4 s | 30 |
| 18% | 8.6; 37 s | 159 | **1.5; 2.4 s** | 140 |
| The same, 30 s after the first edit | 7.0; 20 s | 177 | 1.8; 2.2 s | 150 |
| 30%, at 0.8 times the rate | 26; 40 s | 203 | 1.8; 2.9 s | 158 |
| 18%, at 1.8 times the rate, which overloads all | 94; 102 s | 47 | 47; 57 s | 287 |
| 10%, at 0.8 times the rate, with a zone lost for 20 s | 8.1; 12 s | 83 | 3.5; 5.0 s | 172 |
| 10%, with a hot space in 60 shards | 9.7; 23 s | 83 | 0.6; 1.0 s | 70 |
| 18%, on 30 nodes with 128 shards | 5.3; 24 s | 70 | 1.6; 5.4 s | 70 |
| 18%, on 3 nodes with 12 | 0.5; 32 s | 3 | 0.3; 13 s | 2 |

It costs two things. The day's load is spread less evenly, since there are no chains of handovers: on calm hosts the busiest node has 1.27 times the mean, where it had 1.18. And an overload or a lost zone moves more shards.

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

- **Our first form passed hot shards around.** A hot space's queue made each of its leaders look full, and 410 shards moved. But a node that is short of CPU delays all of its shards. So its wait is now the one that three quarters of its work has, and 70 move.
- **A shard may be dearer than its pushes say.** Its node then looks slow, and so does the next. So the more of a node's work one shard is, the more of the node's cost is taken to go with it, less the steal. A shard that moves again soon also rests three times as long each time, from 4 s.

## What is left of slow marks

A sick disk is still marked, since CPU does not show it. On real nodes with no idle time, syncs took 6 to 14 ms for want of a core, so such a node must now be four times as slow again.

Steal marks a node only in a quiet cluster, where the others have room by definition, and only while it is rare. That removed the shares of idle time and the handing back.
A busy cluster's node with much steal now keeps what it can carry, so its acks are slower than if it led nothing. On 30 real nodes, returns at nodes with 40 to 50% of steal had a median of 438 ms, against 360.
