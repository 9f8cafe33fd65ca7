# The second figures of release 0.4

[The page on performance](../docs/performance.md#measured) has the figures. This says how they were taken, and what they do not show.

On the quiet machine, four benchmarks ran side by side three times, at the commit "Fingerprint a plain type without sorting its empty lists". That is before [beats](beats.md).
One was the slice at `82b6256e`, with its own generator, so old and new met the same neighbours at the same moment. They did not exchange cores.

| `lab/bench/slice.sh` | `82b6256e` | Now | Now, with `CORES=2 RATE=0.5` |
|---|---|---|---|
| The outage's p99, s | 12.4, 17.6, 13.4 | 2.5, 7.2, 3.0 | 0.69, 0.61, 0.69 |
| Away or empty, s | 20.7, 28.0, 20.7 | 6.7, 15.0, 13.0 | 1.8, 1.8, 1.8 |
| Hot crews, s | 12.5, 26.2, 12.6 | 2.5, 12.9, 7.9 | 2.4, 2.9, 2.4 |
| Slow links, percent of their limit | 338, 494, 477 | 88, 266, 140 | 84, 86, 85 |
| A storm's edit, µs | 113, 126, 116 | 100, 105, 103 | 136, 141, 136 |
| A live edit, µs | 562, 510, 528 | 473, 467, 445 | 753, 765, 754 |
| Folding, µs | 67, 72, 76 | 70, 63, 61 | 75, 81, 74 |
| Memory, GB | 2.8, 2.7, 2.7 | 2.4, 2.3, 2.4 | 2.3, 2.3, 2.3 |

- **With two cores a node, every target of the scenario is met.** That is 288 cores of this machine for the whole fleet, if [three nodes predicted 48](where-the-time-goes.md), which they do not.
- **The p99 fell to a quarter, but the CPU only by an eighth.** Most of the gain is [serving the shortest backlog first](shortest-first.md), which puts the queue on those who were two weeks away.
- **Replays overstated the gains.** Deciding a backlog's edit fell by a quarter in one, and resolving by a third in another. Those stages are under half of the whole, and the whole includes the ten seconds in which only slow links are still syncing.
- **An edit costs more on two cores than on one,** since a node that has time to spare gathers less before each write.
- **The SDK's small return got no quicker, and may be slower:** 0.77 to 0.99 s, against 0.60 to 0.82 in [the first figures](second-speed-results.md). PowerSync's took 1.6 s in two of these runs where it usually takes 0.3, so the slices beside it probably disturbed both, through the disk.
  Our script cut off the Go client's times and PowerSync's largest case.

## What stands in the way

A live edit is the limit. At full size the day's traffic alone took 94 cores, and no stage has more than a ninth of that. [A second pass at the fixed costs](fixed-costs.md) and halving the Raft entries each gained a twentieth or less.
What is left is cache misses on a cold space at every layer, and four writes to devices for each edit.
