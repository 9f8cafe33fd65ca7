# What a node writes to its disk

## The problem

On real machines, a node wrote 52 GB to load 6.5 GB of records, and 100 to 260 MB a second in a storm. Nothing said what for.
`shapeshift_disk_written_bytes_total` and `shapeshift_scratch_written_bytes_total` now do.

## The account

These are megabytes, from single runs. The kernel's own count was within 1% of the sum for loading. In the storm it was 13% less, since some of the scratch file is overwritten while it is still in memory.

| | Raft's log | New tables | Compactions | Scratch file |
|---|---|---|---|---|
| One node loads and folds 1.16 million records, of about 640 MB | 616 | 599 | 641 | 841 |
| Three nodes of the national slice, from the storm's start until its 700,000 edits are folded | 595 | 545 | 304 | 594 |
| Of that, after the last device has synced | 362 | 372 | 114 | 464 |

So a record is written four times before any compaction: as an edit and then in a page, each to the log and to a table. The scratch file has it once more, unpacked, on two of the three replicas.
Loading writes that file only once, and so does each fold. **Folds are two thirds of a storm's bytes.**

Only compactions grow with the store, and these stores are too small to show that. Scaled up, the other three columns are about 18 of the real node's 52 GB. We infer that the rest was compactions.

## Compactions

Each flush has a little of many spaces, and so lies over the whole of a shard's logs and pages. We modelled that with Pebble alone, in memory, with every size a 64th of the real one and compactions not paced.
It loads 2,500 spaces of 1.8 MB in random order, and then appends to their logs and folds each once. The figures are scaled back up.

| GB compacted | For 4.8 GB loaded | For 3.2 GB more | Most sublevels | Tables |
|---|---|---|---|---|
| Before | 13.5 | 17.9 | 7 | 413 |
| A base level of 256 MB, or of 4 GB | 14.4; 20.5 | 15.1; 15.3 | 6; 8 | 358; 621 |
| Tables a quarter as large | 10.6 | 15.4 | 9 | 1,332 |
| **Level 0 twice as deep** | 9.2 | 12.6 | 15 | 468 |
| Level 0 three times as deep | 6.0 | 10.3 | 20 | 643 |
| Each space's pages in tables of their own | 9.6 | 14.3 | 9 | 4,639 |
| And its log too | 1.5 | Not finished in 40 s | 1 | 4,891 |
| Large values in blob files | 7.5 | 6.1 | 7 | 444 |

We chose the deeper level 0. In the load above, it took compactions from 641 to 359 MB. A seek then looks in about four more tables, and [we had left it alone](sweeps.md) for that reason. But a leader now reads its records from the scratch file.
**That cost to reads has not been measured** on a store that is large enough to show it.

A table for each space would end most compactions of a load, but a node keeps only 1,000 open, and each costs a flush a sync. Blob files are the next thing to try. They were [turned down](when-to-fold.md#the-choices) as experimental, and erasures and the scrub would have to cover them.

## The scratch file

Once a node has started, the warmer now unpacks the shards that it leads before those for which it is a deputy. In a file with room for only one of them, that halves the bytes, since a deputy's pages were written and then displaced. A test shows that, and real machines have not.
A change of the map can still give several shards other deputies, which unpack them afresh. To end that, the map would have to remember its deputies.

## Folding's CPU

It is **unchanged, at 69 µs an edit on the slice, against a target of 35.** In the first 4 s, a third of that was the fold itself, and 58% of the fold was zstd.

| Idea | Why it was not built |
|---|---|
| Rewrite only the pages that gain enough | Ids are random, so all of a space's pages gain about alike, and the tail can be dropped only once every page holds it |
| Have the fold fill the scratch file with what it has just packed | It saves the leader's half of about 3 µs, and no bytes. The deputy has only the packed pages |

A fold's worker no longer rests while backlogs are being slowed for its sake. That follows from [an earlier profile](a-backlogs-edit.md#twice-the-storm), and the long storm was not run again.
