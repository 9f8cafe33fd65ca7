# The baseline

Commit `89067d3`, tagged `baseline`, is the first on which the main job ran from start to finish and passed
its checks. Nothing in it had been tuned. Later figures are measured against it.

## The storm at one hundredth, on three local processes

    bin/shapeshift fleet run scenarios/storm.yaml --scale 0.01

One run, with auth on, on a 32-core machine that other work kept about 80% busy.

| | |
|---|---|
| Fleet | 1,800 devices, 600 of them returning; 903,000 records |
| Edits | 617,125 applied and 846 rejected, in 120 s |
| Violations | 0 |
| Time to synced | p50 8.8 ms, **p99 78 ms**, slowest 135 ms |
| Live ack | p50 3.4 ms, p99 37 ms, slowest 113 ms |
| Server CPU | 227 s, or 2,717 edits for each |
| Folding | paid 9.7 s after the last edit |

This says that the design works, and little about its speed: three nodes carried the load meant for a
third of one. The CPU figure is mostly the cost of waking up, on 32 cores, for one edit at a time.
