# The last round of speed work

All runs were on a quiet machine with 32 AMD EPYC cores, and had no violation. [The round before](third-speed-results.md) has the figures that were not measured again.

The first two columns ran in turn, with nothing beside them. The second is the code of that round's first hour, with [wider lanes](lanes.md), [relief of full nodes](full-nodes.md) and [the gateway's beat](beats.md).
The third is `b468c378`, on another such machine, beside the two benchmarks below.

| `lab/bench/slice.sh`, with five cores for the generator | `9d77cfcd` | `23aaa5e1` | `b468c378` |
|---|---|---|---|
| The outage's p99, s | 1.74, 1.18, 1.29 | 0.87, 0.77, 2.69 | 1.70, 0.99, 0.75 |
| Away or empty, s | 4.7, 7.5, 3.9 | 1.8, 1.9, 6.7 | 4.4, 1.9, 1.7 |
| Hot crews, s | 2.6, 2.5, 2.6 | 2.8, 2.4, 2.4 | 2.8, 2.8, 2.9 |
| Slow links, percent of their limit | 94, 100, 80 | 83, 91, 105 | 92, 87, 85 |
| A storm's edit, µs | 95, 100, 91 | 91, 87, 109 | 98, 86, 81 |
| A live edit, µs | 468, 469, 416 | 427, 442, 506 | 473, 426, 405 |
| Folding, µs | 62, 61, 53 | 54, 52, 100 | 56, 53, 55 |

- **The old code was far better than we had reported.** It had 2.5 to 7.2 s when other slices ran beside it, and 1.2 to 1.7 s alone. So most of the fall in the manual's figure is the method's and the machine's.
- **The slice is at the edge of its cores.** Both runs of the new code that missed were those whose host made them wait. In the first of them, the planner also moved two shards between nodes that were equally full. [That has been mended](full-nodes-read-again.md), and nothing moved in the last three.

`make bench-tablet` had four cores, and `make bench-source` sixteen. [The manual](../docs/performance.md) has their figures. The old code did not run beside them, so its fall from 1.7 to 1.2 s and its rise from 14,000 rows a second to 28,000 are partly the machine's too.
The figures for the smallest return were cut off by our own script.
