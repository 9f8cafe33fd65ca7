# Handovers among full nodes

## The problem

In [the national storm](the-national-tail.md), the planner moved about 110 of 256 shards a minute, and the sweep of overload saw handovers too. [The rule](one-rule-for-leaders.md) had been fitted to a cluster with room, and its simulation's limits had been fitted to the rule.

The planner's logs of the first two runs show a relay. In the two minutes of each storm, about 85% of the givers had taken a shard in the 30 s before, and a third of the shards had moved in the minute before. The typical taker was expected to end at 88 to 118% of its CPU.

- **A queue counted as load that had to be worked off in 10 s.** It follows its shard, so each taker looked full in turn.
- **A taker had only to be 8% below the giver,** even if that left it over 100%.
- **A shard rested for only 4 s.**
- **The simulation did not charge a new leader for reading old records afresh.** It now can. We chose that cost by reasoning from the third run, where live edits cost a third more after 99 moves, and did not measure it. With it, the old rule makes 267 moves in a storm, against 225 and 237 on the real nodes.

## The choice

We kept the rule, since to undo it would bring back three rules that gave 9.6 s where this gives 2.2. These parts of it have changed.

| Change | Why |
|---|---|
| A shard rests for a minute, unless its host steals over half of the CPU | It ends the relay |
| A queue is to be worked off in 20 s, and the price of a handover is doubled | A node sheds less for a queue that it will outlast |
| A taker that would be over 90% must be a quarter below the giver | It would be the next to give |
| Nothing moves while three quarters of the nodes are overloaded, nor for as long again, up to 30 s | A node that has just drained only seems to have room |
| While nobody waits, the margin is 5% and a cold heir is as good as the deputy | It spreads the day's load as evenly as the rules before did |
| While nobody waits, a node gives nothing if it has taken a shard in the last two minutes, or has a spell of steal | Such a shard would be resting when it had to move |

    go test ./internal/replication/placement -run xxx -bench Storm -benchtime 1x

These are simulated, and are medians of 16 seeds that we did not tune on. The p99 is of a return's wait in the queue. A repeat is a second move within a minute, from a host that steals no more than half.

| | Before: moves; repeats | p99; its worst seed | After: moves; repeats | p99; its worst seed |
|---|---|---|---|---|
| Nearly full, on old records | 267; 89 | 5.5; 11 s | **119; 0** | 4.5; 12 s |
| Full, on old records | 124; 29 | 28; 38 s | 91; 0 | 27; **55 s** |
| Overloaded, with 18% of steal | 110; 20 | 65; 83 s | 48; 0 | **90; 99 s** |
| 18% of steal | 138; 16 | 1.6; 2.3 s | 127; 0 | **2.2; 3.3 s** |
| 4% of steal | 30; 1 | 0.5; 1.0 s | 23; 0 | 0.4; 1.5 s |
| A zone is lost | 115; 21 | 3.3; 5.2 s | 92; 1 | 3.6; 5.4 s |
| Three nodes | 2; 0 | 0.3; 19 s | 2; 0 | 0.4; 7.8 s |

On calm hosts the busiest node has 1.24 times the mean, where it had 1.28.

**It costs time where some nodes are far slower than others.** In the simulation, handovers help even in an overload, and on three real nodes they have caused a collapse. We went by the real nodes. **No run at full size has been made since.**

## What we tried

These had three or six seeds each, and the other constants as they then stood.

| | Result |
|---|---|
| Nothing moves once the median node is asked for 85% | Nearly full: 88 moves, but a p99 of 14.5 s against 6.5. With 18% of steal on old records, 17 s against 5.4 |
| The same from 110%, with a fixed 30 s afterwards | A lost zone's stand-ins passed nothing on |
| A rest of a minute with no exception | With 18% of steal, a p99 of up to 16 s |
| An exception for a wait of 2 to 8 s | Shards still moved twice in a minute with 8% of steal |
| A shard counts for half as much again at its taker | With 18% of steal, 9.3 s against 2.9 |
| Avoid takers that have lately had a spell of steal | No gain |
| A giver takes nothing for 20 s | A fifth fewer moves, and 8.8 s against 5.3 |
| A queue is to be worked off in 30 or 60 s | Fewer moves, but a burst that lasts was relieved late |

**The constants were chosen with the tests' seeds in view, and the tests are close to their limits.** With `leastWait` at 0.17 for 0.18, one seed's busiest node stayed at 1.30, since only a chain of handovers would have relieved it.

## The simulation's limits

| Assertion | Before the rule | With it | Now |
|---|---|---|---|
| Moves in an overload | None, on uneven machines | None, on equal ones | None, on either |
| The busiest node over the mean | 1.25 | 1.3 | 1.25 |
| Moves 30 s after a machine slows | 0 | 2 | 0 |
| A shard moves twice in a minute | Never | Not asserted | Never, unless its host steals over half |
| Moves with 18% of steal | No test | A median of 240 | 240 in each run |

The earlier simulation's hosts never stole over half, so that exception lets nothing pass which it would have caught. A shard that leaves such a host at once is what keeps the p99 under 4 s.

## Review

A second model read the change, and played the simulation on 20 seeds from 28001003, which it drew at random. Each figure is the median, and then the worst. "Before" is the balancer of b8a5b860d, in the present simulation. The last column is how many seeds would break a limit of the tests.

| | Before: moves | p99, in seconds | After: moves | p99 | Seeds over a limit |
|---|---|---|---|---|---|
| 8% of steal | 47; 71 | 0.4; 0.6 | 42; 64 | 0.5; 0.8 | None |
| 18% of steal | 141; 176 | 1.6; 2.4 | 120; 167 | **2.1; 5.3** | 1 for its p99 |
| Nearly full, on old records | 282; 305 | 5.0; 14 | **131; 193** | 5.2; 11 | 4 for moves, and 1 for its p99 |
| Overloaded, with 18% of steal | 104; 163 | 70; 94 | 51; 85 | **92; 102** | No test |
| Five times the storm, on uneven machines | 3; 12 | | 0; 5 | | **8,** since something moved |
| 30 s after a machine slows (the slowest return) | 0; 1 | 0.1; 0.4 | 0; 1 | 0.2; 0.8 | 1, for a move |
| Three nodes | 2; 7 | 0.2; 5.3 | 2; 6 | 0.3; 6.0 | No test |
| Nine nodes, of which one loses two thirds of its speed in the storm | 5; 8 | 0.1; 0.5 | 5; 9 | 0.1; 1.4 | No test |

On calm hosts the busiest node has 1.22 times the mean and at worst 1.30, where it had 1.29 and 1.46. Five seeds are over the test's 1.25. No shard moved twice in a minute in any run, where up to 116 had.

**So the gains and the costs hold, but the limits below are those of the tests' own seeds.** They catch a change for the worse, and are not bounds. The tests are deterministic, and passed 24 times on three crowded cores. Their limits are as strict as the table says.

"After" includes the fix to [a bug of small clusters](bugs/full-node-is-never-relieved-while-a-node-is-down.md) that the review found. That changed only the overloaded row, from 44 moves and 94 s.

**Steal that lasts is taken for a spell.** Five machines that always lost 45% kept their 24 shards for a calm seven minutes, where they had shed ten. In the storm that followed the p99 was at most 0.3 s against 0.2, so we left that, and the manual now says so.

**On three real nodes under load,** one that was stopped nine tenths of the time led nothing after 1.3 to 2.3 s, and one that hung after 1.6 to 1.7 s. Both got their shares back, and an idle cluster was even within 3 s of a restart. It was the same with TLS, and beside two nodes of 0.4. Outside those faults no shard moved to and fro, and no run had a violation.

## The sweep

    go run ./lab/bench/node -cores 1 -pin 0 -capacity 12666 -loads 4,8+kill sweep

**With a quiet machine to itself, it passes at those two loads.** The capacity, and so the floor of 6,333 verdicts a second, are those of [the earlier run](overload-and-attacks-again.md#the-sweep). Each figure is from one run, on another machine of the same kind, and the other four loads were not played. No run had a violation.

| Load | Before: worst 10 s; changes of leader | After |
|---|---|---|
| 4 times | 9,597; **7** | 9,300; 0 |
| 8 times, with a kill | **5,725** | 10,002 |

**It fails if the nodes' core is slower.** We first ran three sweeps side by side, against the same floor, without measuring their capacity there.

| Load | A first form of these changes: worst 10 s; handovers for load | With all of them, and [fewer handshakes](bugs/tests-of-the-link-feed-an-overload.md) |
|---|---|---|
| 4 times | | **1,909;** 0 |
| 4 times, with a kill | **4,526;** 3 | |
| 8 times | **2,434;** 1 | **1,589;** 0 |
| 8 times, with a kill | **1,532;** 0 | Not ended in 250 s |

The second machine's cores waited five times as long for their host.

**The dip is at the start.** Each of the 6,000 devices sends four pushes of one edit before it has any verdict. Those 24,000 took about 4 s on the quiet machine, and 14 s side by side, which is 580 µs each. Only later pushes have many edits, and the sweep's capacity is measured with those. With a generator that was late, the same nodes decided 20,000 a second from the start.

The first thing to try is for a client to hold its second push until the first is answered, unless it is large. That would cost a round trip on slow links. To join a connection's waiting pushes at the node would save less, since 40% of the time is in deciding.

## Live edits beside backlogs

In the overloaded runs, the ack of a live edit had a p99 of 18 to 72 s, and we had taken it that live edits wait as long as backlogs do. That figure mostly measures something else. It includes the edits that a device makes once it has returned, and those must wait behind its own backlog (P5).

| Run, and second | Devices still catching up | Live acks over 10 s | The typical live ack |
|---|---|---|---|
| National, no fault, again: 50; 110 | 3.0; 6.1% | 1.8; 3.6% | 0.4; 1.0 s |
| National, with faults: 65; 125 | 16; 25% | 22; 38% | 2.7; 5.6 s |
| The customer's rollback: 110 | 3.6% | 22% | 2.3 s |

The typical return of those national runs took 5 and 100 s. In the migration's run the generators were 85 s late, which is all of its p99 of 86 s. Only in the rollback did many others wait as long, while repairs filled the nodes.

**Live edits still wait for seconds on a full node.** Its goroutines show 370 to 570 rounds in line at the leader's turnstile, in their order of arrival, while backlogs go on taking their share. To hold backlogs back while that line is long was not tried. It would slow returns, and an overload of live edits turns into backlogs, which are then the cheapest work.

At a small size it barely shows. On a busy machine, three nodes that shared a core had an ack p99 of 268 ms beside backlogs that overloaded them, and 47 ms without. With five times the live edits they had 1.7 s, but 1.3 s with no backlogs at all.

**To hold backlogs back was tried later, and gained too little to tell.** A backlog keeps its core for only 20 ms while it waits in that line, so a long line lets more backlogs in. "Try keeping a backlog's core while it waits in line" lengthens that term by twice the line's delay. These are three runs of [the script](../lab/open/limits/live-edits-wait-beside-backlogs-on-a-full-node.mjs) each, side by side on a quiet machine.

| | As it is | With the longer term |
|---|---|---|
| Live acks at p99, in ms | 528, 518, 459 | 457, 459, 494 |
| Seconds until the backlogs had drained | 67, 64, 65 | 63, 65, 62 |

The ranges overlap, so we removed it. This size hardly has such a line, and it was not tried at full size.
**In all six runs the worst acks came when the backlogs had nearly ended:** a p99 of 0.8 to 1.25 s in the last 15 s, against 0.2 to 0.7 s before. That is when the folds which the storm had put off begin. We have not traced which of their steps keeps the core, and would look there first.
