# Independent tests of the PostgreSQL source

Models tested the source before and after it was changed to [check first](source-checks-the-database.md) and [compare when in doubt](source-compares-when-in-doubt.md). The open bugs are in [the known issues](../docs/known-issues.md).

## What held

Before those changes, 186,000 changes with 14 kills, changed keys, moves and refusals left every sum right. In 16 runs of deferred edits on 60 rows, with no rule, one row differed. There a null met an addition, and it had conflicts.

The test of the changes found nine bugs, of which seven were regressions. Five are fixed, and three of those lost data. These held:

- A comparison changed no row of 17 columns, with nulls, empty values, microseconds, sets and floats, also after an upgrade.
- A start as new, adding write-back, and a comparison after a parent was deleted on either side.
- A row's deletion against devices' edits, across an upgrade.
- A fast shutdown of PostgreSQL, also with the cluster down.
- Restores with a space that the backup lacks, with a move, with a rewrite while the source was stopped, and after a start as new.

The changes' author ran 43 scripts of bugs on PostgreSQL 18, without their controls, and none showed its bug. Twenty passed on PostgreSQL 14 with an earlier form of the changes. The law `TestAtRestEachRowAgreesWithItsRecordOrIsListed` held in 300 new stories, of the 500 that were planned. It stops the source in its process, so only the older histories have real kills. [A simulated day passed on 14 of 22 seeds](bugs/source-days-fail-after-a-restore.md).

## Second readings

| Change | Reading |
|---|---|
| `TestARestoreThatSetsEditsAsideKeepsTheDatabasesOwn` demands that a line be deleted before a sum goes down | As strict, under a new rule |
| Two tests of long transactions were resized | As strict: 136,056 changes still exceed a piece |
| The test that mistakes are named uses a virtual column | As strict on PostgreSQL 18. **No test now covers the refusal of a stored generated column before 18** |
| The judge's excuse in `faults_test.go` | Narrower for applied statuses, but **looser** too. It excuses each of that tablet's rejected statuses for the job, and not only the last, so the loss of an older held one would pass |
| A transaction is cut at 131,072 rows in place of 8,192 | That moves the limit, and does not remove it |

Nobody but their author has tested the fixes for those five bugs, or the one for an edit that stayed held after the source made its item again. `TestAComparisonWaitsForTheSlotOfAnEarlierOne` was not run without its fix.

## Not tested

- The test of the changes played no load with kills of its own, no cluster of several nodes, and no PostgreSQL before 18. It did not change a table during a copy, or mix restores with verdicts or a quarantine.
- With an EUC encoding, a character that PostgreSQL cannot convert should stop the source with a message.
- The changes' author did not measure speed, which needs `make bench-source`. Likely costs are an index entry for each top-level shadow, a check of the catalog and a read-back in each round of write-back, one more reading of the records after a copy, and the larger pieces.

## Leads

- A trigger that writes to a table with row-level security fails every write-back, since the source sets `row_security=off`. The failure is listed. It was played on 0.4 too, and has no script.
- `checkNoneTruncated` spills the whole backlog to the server's temporary files.
- A middle row that is deleted in the database may take its children's rows, if they have no foreign key. See `fateOf`.
- An upgrade that passes over a quarantined space later inserts its records that have no row, with no `no_row` line.
- Before the changes, a `restored` line stayed if either side changed the row before the devices were back. It could then call a right sum short. There were 38 to 53 such lines for 60 rows.
- [The guide to backups](../docs/reference/backups.md) says that a retry or an admin applies an edit whose record has returned in another space. In one story, since fixed, both failed. Nobody has looked for other ways into that state.

## Designed, and not done

Fixes are designed, and untried, for [the stall after a rewrite](bugs/source-stalls-after-a-table-is-rewritten.md), [a child's row that stays](bugs/source-cannot-delete-a-child-without-more-grants.md) and [the conflicts after a refused row](bugs/one-refused-row-opens-conflicts-over-other-sums.md). None is designed for [a lowered sum during an upgrade](bugs/source-upgrade-lists-a-lowered-sum-as-restored.md).

Two more open bugs have scripts, and no design:

- All changes wait while one shard is down: `lab/open/admitted/source-stops-for-all-while-one-shard-is-down.mjs`.
- A table that becomes unsafe to publish fails its updates for up to 5 s, or for as long as no source runs: `lab/open/admitted/table-that-becomes-unsafe-fails-its-updates-while-no-source-runs.mjs`.
