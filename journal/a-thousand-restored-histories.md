# A thousand restored histories

We played the laws of restores on new seeds, on a busy machine. The nodes' program was rebuilt several times during the first run, as other fixes to merging were made.

| What was played | Seeds | Result |
|---|---|---|
| `TestARestoreChangesNoHistoryOfMovesAndHandovers`, each history in two orders of return | 8700000 to 8700999 | All 1,000 passed |
| The independent load of the operator's tools: restores, followers, splits, unsafe recoveries, old and destroyed disks, growth and exports, with whole and scoped devices | 870101 to 870109, and 870111 | All ten passed |
| The same, with a rolling upgrade from release 0.4 | 870112 to 870114 | All three passed |
| The resolver's law of a record's life | 9700000 to 9702999 | Ten have a needless conflict. [Eleven others were traced](tracing-five-seeds.md) |

Three runs were our own mistakes. One gave a single process all 1,000 histories, whose restores then queued behind the others, so we played ten at a time. One upgraded from release 0.3, which a node of 0.5 refuses by design. One replaced apps that had no store while they had edits pending, and lost those. With SQLite stores that seed passed.

## What this does not show

The first law has queued moves and handovers under a rule with former holders, on one job, with seven steps. It has no scoped users, keeps, photos, HTTP edits, PostgreSQL source or revert. Those have directed tests and checks of their own, and no one law has them all.
The resolver's law has keeps, but no formula and no array of objects. On the same day an independent test found five bugs there by directed stories, which neither law could have found.

## A thousand more

After the fixes we played the law of a record's life on seeds 9810000 to 9810999. Five have a needless conflict. In 9810179, 9810701 and 9810876 the notes end with other words than the judge expects, and in 9810516 a repair of a part gives another history. Those four fail in the same way before the fixes, as does any schema 9800247, and there was no time to trace them. So the law does not hold on new seeds yet.

Only 9810346 was new, and the judge's new rule was at fault: a keep for which another conflict stands in still ranks as its own conflict did, and so gives way to a later delete.
