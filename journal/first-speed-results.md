# The first work on speed, timed as a whole

The changes for [long absences](two-weeks-away.md), [failures](failing-over.md), [folding](cpu-of-an-edit.md), [records on disk](records-on-disk.md) and [long values](long-values-on-a-device.md) were each tried on a few cores of a busy machine. Do their gains hold at full size?

## Method

`5388c17e` and `63e14f29` were timed in turn, three times each, on a machine of 32 AMD EPYC cores that ran nothing else. Four benchmarks ran side by side, pinned to separate cores, and shared the disk and the memory.
Two weeks away had 4 nodes of 2 cores, with 938 of 3,750 devices returning in 15 s. The failures had 5 nodes of 2 cores, 12,000 devices and 104 returns a second. No run had a violation.
The generator was late by 0.2 to 0.6 s at p99 in the first, and by 1.4 to 2.5 s in the second, so it is part of these figures.

Release 0.1 was timed separately, in turn with `a8160ce2`, without the devices' benchmarks beside it. `63e14f29` lacks the last changes for failures: handing shards back one by one, and yielding while marks are rebuilt.

## Results

| | Release 0.1 | `a8160ce2` | `5388c17e` | `63e14f29` |
|---|---|---|---|---|
| Two weeks: synced p99, s | 9.8, 11.5, 14.1 | 6.6, 8.5, 11.2 | 12.7, 14.6, 14.6 | **1.4, 2.0, 4.2** |
| Its servers' CPU, s | 190, 198, 227 | 151, 172, 177 | 181, 189, 195 | **142, 152, 159** |
| A node killed: synced p99, s | 1.3, 1.6, 1.8 | 2.2, 2.4, 2.6 | 1.6, 1.8, 3.8 | 1.8, 1.9, 2.2 |
| A node frozen | 3.4, 4.5, 23.2 | 3.8, 4.2, 4.8 | 4.1, 4.4, 6.3 | 2.9, 3.7, 7.1 |
| All restarted in turn | 8.1, 10.7, 26.1 | 17.3, 24.9, 25.0 | 22.7, 23.9, 24.8 | 14.4, 16.4, 18.6 |
| 500,000 records: cold open, ms | | | 2,270, 2,660, 2,660 | **275, 281, 285** |
| Its memory, MB | | | 393 | **43** |
| Open after an upgrade, s | | | 8.2, 8.8, 9.5 | **0.31, 0.31, 0.34** |
| A return with 2,000 edits there: CPU, s | | | 1.5, 1.6, 1.9 | 2.8, 2.9, 3.4 |
| A search by a function there, s | | | 6.2, 7.0, 7.3 | 8.1, 9.1, 9.8 |
| 2,000 racing edits to one text: CPU, s | | | 1.8, 2.3, 2.3 | 1.4, 1.5, 1.6 |
| The same over 100 records | | | 2.5, 2.8, 3.6 | 3.7, 4.0, 4.2 |

## What we got wrong

- **A small rig met the targets for a killed and a frozen node, and the full one shows no gain at all.** The small one had three quarters of the load for each core, and the later changes. Restarts are still slower than release 0.1's median.
- **Records on disk made a return dearer,** and that is the main job. Edits over many records now cost more than before the work on returns began. We have not separated the causes.
- **Closing the silent bugs was not free.** Two weeks away took about a tenth more CPU after it, although that compares runs from two separate benchmarks.
