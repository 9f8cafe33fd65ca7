# The slice, before and after the work on the storm's tail

`lab/bench/slice.sh` ran three times on a quiet machine with 32 AMD EPYC cores. Each time all three cases ran side by side, on their own cores, and the first two exchanged cores in the second run. No run had a violation.
Every case had the generator of `6f8e5164`, on five cores, and it was under 6 ms late at p99. That generator starts devices as real ones would be, so these figures are not comparable with [the last round's](fourth-speed-results.md).

| In the order of the runs | `78c9a10f` | `6f8e5164` | That, with `CORES=2 RATE=0.5` |
|---|---|---|---|
| The outage's p99, s | 2.46, 0.78, 1.18 | 1.58, 0.76, 1.17 | 0.59, 0.56, 0.59 |
| Away or empty, s | 8.5, 1.8, 3.2 | 5.6, 1.9, 3.7 | 1.7, 1.7, 1.7 |
| Hot crews, s | 3.9, 2.7, 2.8 | 3.3, 1.9, 1.9 | 1.9, 1.9, 1.9 |
| Slow links, percent of their limit | 122, 87, 86 | 92, 84, 93 | 82, 83, 79 |
| A storm's edit, µs | 104, 88, 99 | 101, 87, 97 | 116, 109, 120 |
| A live edit, µs | 478, 427, 456 | 465, 414, 450 | 573, 542, 602 |
| Folding, µs | 73, 63, 68 | 74, 59, 71 | 81, 67, 72 |
| Bytes written for an edit | 3,260, 3,663, 3,378 | 2,838, 2,393, 2,315 | 2,325, 2,304, 2,280 |
| Delivery: median over both phases, ms | 803, 741, 762 | 762, 733, 729 | 434, 422, 430 |

- **An edit costs what it did.** The new code took 1 to 3% less in each pair, but the runs differ from one another by 12 to 18%.
- **Hot crews synced sooner in each pair,** and the nodes wrote 13 to 35% fewer bytes. The other times to synced did not differ beyond the noise.
- **The slice is still at the edge of its cores.** Its p99 follows the cost of an edit in that run: 0.76 s at 87 µs, and 1.6 s at 101. With twice the cores, every one of these targets was met in every run.
- **Folding takes more than the last round's 53 to 56 µs,** on the old code too. We have not found out whether the generator, the machine or earlier fixes are the cause.
