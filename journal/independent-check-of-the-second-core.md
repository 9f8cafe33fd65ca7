# An independent check of the second core

Does the second core pass its checks on seeds that its authors have not tried? A tester who wrote none of the code ran them, and changed no rule, limit or workload.

**It does not.** The check of ordinary use found 2 silent losses and 5 untold losers in 200,960 saves. Both losses are removals of an item that had no effect.
Most other failures are sums and sets that a device shows too old for a while. [The known issues](../docs/known-issues.md) list them all.

## The final runs, at `9158c94a`

They ran side by side for 13 minutes on 16 cores, with a load average of 150 to 310. That is far busier than some of them are meant for, so the timeouts and latencies prove little.
Fixes to the resolver and to erasure have landed since, and **have not had these runs.**

| Check                                                   | Seed                  | Size              | Time         | Result                                                                                  |
| ------------------------------------------------------- | --------------------- | ----------------- | ------------ | --------------------------------------------------------------------------------------- |
| Ordinary use, 3 nodes                                   | 23231 to 23234, 23236 | 100,480 saves     | 13 min       | **Failed** with 23234: 4 untold losers                                                  |
| Ordinary use, 5 nodes                                   | 23251 to 23254, 23256 | 100,480 saves     | 13 min       | **Failed:** an untold loser with 23251, and a silent loss with each of 23254 and 23256  |
| Stories and drills                                      |                       | 29 and 15         | 84 s, 269 s  | Passed                                                                                  |
| Promises, 3 nodes                                       | 23206                 | 7,625 edits       | 303 s        | **Failed:** D43 in one device's read, and P17 with a p99 of 269 ms                      |
| Promises, 5 nodes                                       | 23207                 | 6,251 edits       | 238 s        | **Failed:** D43 in one device's read                                                    |
| Faulty hardware                                         | 23208                 | 3,396 edits       | 297 s        | No violation, but **failed,** since the checker missed one spoiled record (P16)         |
| Clashes, 3 and 5 nodes                                  | 23209, 23210          | 468 and 352 edits | 158 s, 149 s | Passed                                                                                  |
| Restores, 3 nodes                                       | 23211                 | 2,963 edits       | 115 s        | **Failed:** D43 460 times, all on devices that had not synced since a restore           |
| Restores, 5 nodes                                       | 23212                 | 3,483 edits       | 104 s        | **Failed:** D43 277 times on devices, and P1 for one job's name, in the final state too |
| A record's life, 3 nodes                                | 23213                 | 1,186 edits       | 158 s        | Passed                                                                                  |
| A record's life, 5 nodes                                | 23214                 | 1,179 edits       | 164 s        | **Failed:** a device showed an erased record as an empty one                            |
| The first audit, 3 nodes                                | 23205                 | 42,370 edits      | 179 s        | Passed                                                                                  |
| Its probes                                              |                       | 161 finished      | 13 min       | 158 passed, and **3 timed out.** `busy` and `damage` were stopped before their end      |
| The second audit, 5 nodes                               | 23215                 | 6,477 edits       | 455 s        | **Failed:** P2 6 times in one device's reads, and P12 3 times                           |
| Its probes, with the third audit's                      | 23216                 | 155               | 749 s        | 154 passed. **One failed:** a winner no longer lists her conflict                       |
| `fleet faults`                                          | 23203                 | 123,465 edits     | 172 s        | **Failed:** P12 once                                                                    |
| `fleet faults --moves`, with the flags of `make faults` | 23204                 | 32,116 edits      | 191 s        | **Failed:** P2 6 times, P4 once and P6 6 times                                          |

The two main runs of the promise check were started twice. Each first start could not open a port, in a range of only 40, and judged nothing. The events and the outage were not run.

Each seed of ordinary use had 20,096 saves. Together they had no change on the wrong item, no double, no effect of a rejected edit, no `keep` that failed and no needless rejection.
They had 122 needless conflicts, or 6.1 in 10,000. Counted apart, 72 wrong guesses at an item were conflicts, and 733 conflicts are explained only by a guess.

## What the failures seem to be

There was no time to reduce these to tests. The readings below come from their traces.

- **The silent losses.** In season 23256.1, a program removed an item through an old JSON copy, after a colleague had moved it to another job. In 23254.1, a user removed an item that her rejected edit had added, kept the winner of the conflict, and retried that edit after a restore. Each item stayed.
- **The untold losers.** Three are items of a plain array that several people overwrote in turn (23234.1 twice, and 23234.4). Two are values that read as an older one after a restore, where a colleague had kept a lost side before it (23234.1 and 23251.4).
- **The job's name.** A create and a colleague's later renaming were both sent again, over two restores. The renaming lost to the create, with a conflict.
- **The erased record.** Its author's device showed it with no values. The check then edited it, and counted that op as lost, since it did not recognise the record.
- **The second audit's P12** looks like the checker's mistake. Those records have conflicts that name the stamp, but their first field is a photo, and the checker reads only that value.
- **`--moves`.** In each of the three cases that were printed, the checker expects an early write of the device's own, and the device shows a later value. Which is right is unknown.
- **`fleet faults`.** A conflict names two edits of one device, and the judge finds no ground for it.

The fault suite's checker at `5fd84390` finds the same in both histories. The checker of restores at that commit again requires that a retry succeeds, and so also reports D24 18 times in each run.

## The earlier runs

These were made while fixes were landing, on four cores.

| Commit     | Passed                                                                                                          | Failed                                                                                                  |
| ---------- | --------------------------------------------------------------------------------------------------------------- | ------------------------------------------------------------------------------------------------------- |
| `4fb72337` | Ordinary use (23101, 23102), a record's life (23103, 23104), the probe of leaders, and erasures under 20 faults | Restores on 5 nodes (23105, twice), and the second audit (23106)                                        |
| `98974d5c` | The stories, the drills and the first audit (23115)                                                             | Restores on 3 nodes (all of 7 runs), the main run (23112), clashes (23113) and the second audit (23114) |

They led to four small tests: [a removal that a restore undoes](../js/client/test/restored-removals.test.ts), [a create that crosses a partition](../js/client/test/restored-ids.test.ts),
[a retry that is always rejected](../js/client/test/entity-retry.test.ts) and [a retried figure that conflicted with itself](../js/client/test/retried-figures.test.ts). The last was fixed.

Three guesses were wrong. The lost removal was first put down to a move, but it needs an addition whose verdict was never heard.
The crossing create was first tried on sides with the same fields, where it crosses even without a restore, since an op does not say which side wrote it.
And 24 variants of a device that is put back to an old copy did not reproduce the second audit's needless conflicts.
