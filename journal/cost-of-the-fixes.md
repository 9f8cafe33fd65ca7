# What the fixes after release 0.2 cost

**The question.** Many fixes touch the path of every edit. Did they slow a storm?

**Method.** `NODE_CORES=0-5 FLEET_CORES=6-31 lab/bench/storm.sh bin/shapeshift small-storm`, on a quiet machine with 32 AMD EPYC cores. The two commits ran in turn, three times each. Every edit was checked, and no run had a violation.

| | `483f0caf` | `b707d2ef` |
|---|---|---|
| The servers' CPU | 43.9, 41.0, 40.1 s | 41.5, 35.8, 36.6 s |
| p99 time to synced | 237, 221, 237 ms | 248, 243, 203 ms |

The ranges overlap, so this shows neither a cost nor a gain.

**Elsewhere,** on a busy machine:

- A commit on SQLite went from 0.5 to 0.9 ms to 3.4 to 4.5 ms, in three runs of each. A tablet's return was not measured again.
- At about 1.6 times its capacity, a cluster gave 8% fewer verdicts, and the p99 of an acknowledgement was 30 s against 15 s. That was one run of each.
- Needless conflicts in ordinary use went from 6 to 8 in 10,048 saves on seed 80001, and from 7 to 9 in 20,000 on seed 80012. That was one run of each.

Each [bug's file](bugs/README.md) has its own costs, most of which are reasoned.

**What went wrong.** Independent tests of the fixes found that they had caused over thirty new bugs, many of them silent. The fixes' own tests had all passed. What found them was playing one story on both releases.
