# What the fixes after release 0.2 cost

**The question.** Many fixes touch the path of every edit. Did they slow a storm?

**Method.** `NODE_CORES=0-5 FLEET_CORES=6-31 lab/bench/storm.sh bin/shapeshift small-storm`, on a quiet machine with 32 AMD EPYC cores. The two commits ran in turn, three times each. Every edit was checked, and no run had a violation.

| | `483f0caf` | `b707d2ef` |
|---|---|---|
| The servers' CPU | 43.9, 41.0, 40.1 s | 41.5, 35.8, 36.6 s |
| p99 time to synced | 237, 221, 237 ms | 248, 243, 203 ms |

After further fixes it was measured again in the same way:

| | `483f0caf` | `2582fd86` |
|---|---|---|
| The servers' CPU | 49.9, 39.8, 39.1 s | 40.6, 39.0, 39.5 s |
| p99 time to synced | 273, 213, 222 ms | 204, 238, 219 ms |

The ranges overlap both times, so this shows neither a cost nor a gain.

**Elsewhere,** on a busy machine:

- A commit on SQLite went from 0.5 to 0.9 ms to 3.4 to 4.5 ms, in three runs of each. A tablet's return was not measured again.
- At about 1.6 times its capacity, a cluster gave 8% fewer verdicts, and the p99 of an acknowledgement was 30 s against 15 s. That was one run of each.
- Needless conflicts in ordinary use went from 6 to 8 in 10,048 saves on seed 80001, and from 7 to 9 in 20,000 on seed 80012. That was one run of each.
- The further fixes took them from 29 to 28 in 60,288 saves on seed 91001, in one run of each. The second audit types its withdrawals and has many rejected edits, and its checker counted 263 to 371 new conflicts in runs of about 10,000 edits.
- At 08c798d3 the small storm took 38.1, 40.1 and 45.1 s of the servers' CPU, against 38.0, 40.5 and 51.7 s for release 0.2, timed in turn. Its p99 was 225 to 255 ms against 224 to 355 ms, and no run had a violation.
- At 6b814ce5 seed 91001 had 29 needless conflicts in 60,288 saves, and the second audit passed with the narrower rule for sums. The SDK's core had grown to about 120 KB.
- Pacing devices' pings gave about 13% fewer verdicts under severe overload, in one run of each.

Each [bug's file](bugs/README.md) has its own costs, most of which are reasoned.

**What went wrong.** Independent tests of the fixes found that they had caused over thirty new bugs, many of them silent. The fixes' own tests had all passed. What found them was playing one story on both releases.
