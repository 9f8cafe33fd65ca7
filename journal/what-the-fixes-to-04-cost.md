# What the fixes to release 0.4 cost

Each pair ran in turn, three times, on a quiet machine of 32 cores. The fixes were timed together, and not one by one. The last small mends came after these runs.

## The small storm, with a node killed

    ZONES=3 FAULT=kill NODE_CORES=0-11 FLEET_CORES=12-27 lab/bench/storm.sh bin/shapeshift small-storm

| | Release 0.4 | With the fixes (`23e7fcfd`) |
|---|---|---|
| Time to synced, p99 | 239, 142, 228 ms | 175, 178, 153 ms |
| The nodes' CPU | 43.5, 36.8, 39.5 s | 35.1, 37.6, 41.4 s |
| Violations, in about 578,000 edits a run | 0 | 0 |

The ranges overlap, so this shows no cost and no gain. The later commit also has the speed work that followed release 0.4, which could hide a small cost.

The last round of fixes was timed in the same way.

| | Before it (`a61c5d20`) | After (`777124e5`) |
|---|---|---|
| Time to synced, p99 | 274, 274, 172 ms | 124, 115, 147 ms |
| The nodes' CPU | 47.8, 43.6, 36.7 s | 36.3, 39.3, 36.7 s |
| Violations, in about 578,000 edits a run | 0 | 0 |

That shows no cost. We claim no gain, since the same load has given 142 to 239 ms on one build.

## A leader, and the PostgreSQL source

These compare the commits just before and after the fixes, `93b89bca` and `caf17323`.

    go run ./lab/bench/leader
    go run ./lab/bench/source -rows 100000 -changes 100000 -for 5s

| | Before | After |
|---|---|---|
| To decide an edit of a backlog | 23.5, 20.7, 23.6 µs | 21.3, 21.7, 21.7 µs |
| To decide a live edit | 83, 76, 91 µs | 81, 85, 79 µs |
| To fold an edit | 27.5, 25.8, 31.0 µs | 29.4, 25.3, 26.8 µs |
| The source's first copy, in rows a second | 14,960, 17,646, 15,954 | 15,125, 14,228, 14,749 |
| From a row to a tablet, p99 | 55, 53, 58 ms | 54, 54, 52 ms |

The first copy's median is 8% lower, and just below the earlier range. It now reads the records once more. We stopped the source's benchmark after 60 s on both commits, before it had given its rate of changes or the delay of write-back.

## Imports and the source, near the end of the fixes

These compare release 0.4 with `aa6bee2c`, so they also have the speed work in between. The two commands ran side by side, on 12 and 20 cores.

    ROWS=50000 lab/bench/import.sh bin/shapeshift
    go run ./lab/bench/source -rows 100000 -changes 100000 -for 10s

| | Release 0.4 | After |
|---|---|---|
| The first import of 50,000 rows | 3.5, 3.8, 4.3 s | 4.3, 4.1, 3.8 s |
| The same file again | 2.6, 2.9, 3.1 s | 3.3, 3.7, 3.7 s |
| Every row changed | 5.2, 5.9, 6.2 s | 6.7, 7.5, 6.8 s |
| One row with no id | 0.04, 0.05, 0.05 s | 0.12, 0.16, 0.13 s |
| The source's first copy, in rows a second | 15,300, 14,400, 13,100 | 15,400, 13,400, 14,300 |
| Its changes, in transactions of 20 | 13,800, 13,700, 15,900 | 23,800, 20,000, 23,300 |
| From a row to a tablet, p99 | 53, 43, 46 ms | 54, 57, 40 ms |
| From a tablet to the database, p99 | 255, 253, 255 ms | 258, 255, 254 ms |

So a nightly upsert takes 16 to 29% longer, by the medians. The source's tables here have no parents, filters or defaults, so this does not show what the fixes for those cost.

## Known, and not measured here

- The SDK's core has grown from 129 to 134 KB, gzipped, and its test's limit with it. Most of that is a chunk that is no longer fetched on demand.
- On a busy machine, 200 removals from a map with hidden fields took 2.9 s, against 1.8 under release 0.4.
- On a busy machine, to import one row with no id into 100,000 records took 3.4 s, against 0.1, before that search was narrowed.
- An app that names only a load balancer makes about 1.9 handshakes a return. The simulated fleet names every node, so its figures do not show that.
- A guarded edit reads its record's lineage, a push across shards reads each of them once more, and the SDK goes through its chunks' names at a launch. The benchmarks of the depot, of returns and of a tablet would show those.
