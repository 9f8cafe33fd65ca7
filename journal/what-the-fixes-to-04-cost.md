# What the first fixes to release 0.4 cost

Each pair ran in turn, three times, on a quiet machine of 32 cores. The fixes were timed together, and not one by one. The last small mends came after these runs.

## The small storm, with a node killed

    ZONES=3 FAULT=kill NODE_CORES=0-11 FLEET_CORES=12-27 lab/bench/storm.sh bin/shapeshift small-storm

| | Release 0.4 | With the fixes (`23e7fcfd`) |
|---|---|---|
| Time to synced, p99 | 239, 142, 228 ms | 175, 178, 153 ms |
| The nodes' CPU | 43.5, 36.8, 39.5 s | 35.1, 37.6, 41.4 s |
| Violations, in about 578,000 edits a run | 0 | 0 |

The ranges overlap, so this shows no cost and no gain. The later commit also has the speed work that followed release 0.4, which could hide a small cost.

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

## Known, and not measured here

- The SDK's core has grown from 129 to 134 KB, gzipped, and its test's limit with it. Most of that is a chunk that is no longer fetched on demand.
- On a busy machine, an upsert of 50,000 changed rows took 7.8 to 8.0 s, where it had taken 6.9 to 7.7.
- On a busy machine, 200 removals from a map with hidden fields took 2.9 s, against 1.8 under release 0.4.
- On a busy machine, to import one row with no id into 100,000 records took 3.4 s, against 0.1.
- An app that names only a load balancer makes about 1.9 handshakes a return. The simulated fleet names every node, so its figures do not show that.
- A guarded edit reads its record's lineage, a push across shards reads each of them once more, and the SDK goes through its chunks' names at a launch. The benchmarks of the depot, of returns and of a tablet would show those.
