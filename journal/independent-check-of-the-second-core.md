# An independent check of the second core

Does the second core pass its checks on seeds that its authors have not tried? A tester who wrote none of the code ran them, and eased no rule, limit or workload.

## The latest runs, at `5a8b1d16`

**Not yet.** These were run by a model that had joined others' changes and changed one error code, so they are less independent than those below. They shared 32 cores, and none was repeated. Only `revert` has changed since.

| Check | Seeds | Result |
|---|---|---|
| Ordinary use on 3 and 5 nodes, 200,960 saves | Ten, from 80001 to 80042 | **One silent loss (80012) and one untold loser (80001),** 96 needless conflicts and one needless rejection |
| The promise check on 3 and 5 nodes, and on faulty hardware | 80101, 80104, 80109 | Passed |
| Clashes on 3 and 5 nodes | 80105, 80102 | Passed |
| Restores on 3 and 5 nodes | 80103, 80106 | Passed |
| A record's life on 3 and 5 nodes | 80107, 80108 | Passed |

`make faults`, the whole audits, `make bench-contain`, and the promise check's stories, drills and events were not run.

## The runs at `8fffc75f`

**Not yet.** Ordinary use failed on 2 of 20 seeds. One failure is the product's: a tick was lost, and its author was not told. The other is probably the judge's mistake.
P17 does not hold either. All else passed, and no run was repeated on this commit. [The known issues](../docs/known-issues.md) list what is open.

The runs shared 32 cores with each other and with other work for 12 minutes, with a load average of up to 255. `make bench-contain` ran last, on a nearly idle machine.

| Check                              | Seed                 | Size                  | Result                           |
| ---------------------------------- | -------------------- | --------------------- | -------------------------------- |
| Ordinary use, 3 nodes              | 61001 to 61019, odd  | 100,480 saves         | **Failed** with 61001 and 61005  |
| Ordinary use, 5 nodes              | 61002 to 61020, even | 100,480 saves         | Passed                           |
| A record's life, 3 and 5 nodes     | 61023, 61025         | 1,164 and 1,186 edits | Passed                           |
| Promises, 3 and 5 nodes            | 61033, 61035         | 8,150 and 9,297 edits | Passed                           |
| Restores, 3 and 5 nodes            | 61043, 61045         | 2,912 and 2,863 edits | Passed                           |
| `fleet faults`                     | 61051                | 94,773 edits          | Passed                           |
| The same, with `--moves`           | 61052                | 29,151 edits          | Passed                           |
| The first audit's three main runs  | 61061 to 61063       | 142,590 edits         | Passed                           |
| The second audit's three main runs | 61071 to 61073       | 39,512 edits          | Passed                           |
| Reproductions of earlier findings  |                      | 41                    | None shows its fault             |
| What release 0.1 stored            |                      | 1,939 values          | Only the intended differences    |
| `make bench-contain`               |                      | 19 attacks            | **Failed:** 327 ms under `moves` |

The audits' probes, the other parts of `make promises` and the fault suite's other settings were not run.

Ordinary use counted 2 untold losers, 3 needless rejections and 77 needless conflicts, or 3.8 in 10,000 saves. Seed 61017 alone had 10 of those conflicts, just within the limit.
Every other count of errors was zero. Counted apart, 91 wrong guesses at an item were conflicts, and 841 conflicts are explained only by a guess.

A strict comparison with what release 0.1 showed fails, with 3,231 differences. None remains once [the intended ones](../lab/released/README.md#the-intended-differences) are expected instead.

### What they found

- **Season 61005.1: a tick was lost, and its author was not told.** Cy removed an item of a plain list that Di had ticked. Ana's stale list brought it back, which closed Di's conflict before she had synced.
  Cy then kept his list, and the item went again. A settlement tells only those whose work came after the kept list. [The test](../lab/bugs/kept-list-removes-earlier-work.test.js) needs three devices and no fault.
  In the season, Cy's device had shown the tick. In the test his version cannot show it, so he cannot have meant to remove it.
- **Season 61001.1: probably the judge's mistake.** Stale lists undid Ana's removal twice, and a colleague's `keep` then removed the item again. At her next sync it was gone, and she still had her first conflict, whose lost side lacks the item.
  The judge accepts so old a conflict only if it has the lost value, and a removal has none. This was read from the history and the judge's code. The judge is unchanged.
- **Season 61017.2: one `keep` was rejected three times as `record_missing`.** It was to move an item to a job that had since gone to another space. That cannot be done, but the reason misleads. The seed passed, and this has [a test](../lab/bugs/kept-move-misses-its-destination.test.js).
- **P17 allows a p99 of 250 ms.** Moves of large records exceed it even on an idle machine, and `packed` came next, with 204 ms. A run at `63e14f29`, on a busy machine, had 426 ms under `moves` and 297 ms under `conflicts`, which took only 40 ms here.
  The promise check on 5 nodes came close too, with 238 ms beside edits of 1 MB. Under its overload the p99 was 388 ms, which it does not hold to P17.

## The runs at `d56ad045`

**Not yet.** Ordinary use found 3 errors in 200,960 saves, all the product's: one value was lost in silence, and twice an item was in the wrong place. One of five runs of the fault suite failed, probably by its judge's mistake.
All else passed. No run was repeated.

The runs shared 8 cores for 22 minutes.

| Check                     | Seed                 | Size                    | Result                                 |
| ------------------------- | -------------------- | ----------------------- | -------------------------------------- |
| Ordinary use, 3 nodes     | 41001 to 41019, odd  | 100,480 saves           | Passed                                 |
| Ordinary use, 5 nodes     | 41002 to 41020, even | 100,480 saves           | **Failed** with 41006, 41010 and 41020 |
| A record's life, 3 nodes  | 41021, 41023, 41024  | 3,515 edits             | Passed                                 |
| A record's life, 5 nodes  | 41022, 41025, 41026  | 3,579 edits             | Passed                                 |
| Promises, 3 and 5 nodes   | 41031, 41032         | 6,659 and 7,719 edits   | Passed                                 |
| Faulty hardware           | 41033                | 5,853 edits             | Passed                                 |
| Clashes, 3 nodes          | 41034                | 1,159 edits             | Passed                                 |
| `fleet faults`            | 41051                | 103,774 edits           | Passed                                 |
| The same, in 3 zones      | 41061                | 104,441 edits           | Passed                                 |
| The same, with 5 replicas | 41071                | 116,076 edits           | **Failed:** P12 once                   |
| The same, with `--moves`  | 41041, 41042         | 28,118 and 32,131 edits | Passed                                 |

The fault suite had the flags of `make faults`, but far fewer runs, and neither its long faults nor the machine that wakes. The audits and the other parts of `make promises` were not run.

Ordinary use had no change on the wrong item, no double, no effect of a rejected edit, no `keep` that failed and no needless rejection. It had 136 needless conflicts, or 6.8 in 10,000 saves.
Seed 41020 alone had 12.9, and so also failed the limit of 10. Counted apart, 68 wrong guesses at an item were conflicts, and 813 conflicts are explained only by a guess.

The judges of [ordinary use](changed-ordinary-check.md) and [a record's life](changed-lifecycle-tests.md) were tightened meanwhile. The first finds just the same in the histories of all 40 seasons, and seeds 41023 to 41026 had the second.

### What failed

The first three were reduced to small tests.

- **Season 41010.1: a value was lost.** Bo kept his side of a conflict over an address. After a restore the edits returned in another order, and the same two edits then conflicted over the status too. His returning `keep` overwrote Ana's status, and she was not told.
  The trace shows only another `keep` of his, over the status. That was blamed first, and a test of it passed.
- **Season 41006.2: an addition changed sides with its neighbour.** An older plain list returned after the one that had replaced it. It was the loser of their conflict, but still brought back its order.
- **Season 41020.2: an addition came before the item that it should follow.** That item had been removed, and a `keep` brought it back. It happens to the first item of a list and not to the second, and needs no restore.
- **Seed 41071: a delete hid an unseen create, with no conflict.** By the times of the verdicts, that was a second create, all of whose writes were fills. It repeated a name that its author had written long before the deleter's last download.
  So no unseen value was hidden, but the judge counts every create as work. This was read from the history. [The judge turned out to be right](needless-conflicts.md#a-create-that-changes-nothing).

## The runs at `9158c94a`

The check of ordinary use found 2 silent losses and 5 untold losers in 200,960 saves. Both losses were removals of an item that had no effect.
Most other failures were sums and sets that a device showed too old for a while.

The checks ran side by side for 13 minutes on 16 cores, with a load average of 150 to 310. That is far busier than some of them are meant for, so the timeouts and latencies prove little.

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

### What the failures seem to be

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
