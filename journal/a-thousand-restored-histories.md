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

A second reader, a model, then printed each field after every step of the log.

| Seed | What happens | Outcome |
|---|---|---|
| 9810876 | Ana cuts a word of her own. Much later Cy's returning edit of another word is released, and her word is back. The conflict that opens is over another of his edits | **A wrong value.** It looks like [the cut word](bugs/cut-word-comes-back-after-a-restore.md), but her cut was made after the restore, which that fix leaves out. It has not been shown on real nodes |
| 9810701 | Cy's lost word is retried after his own cut of it, and stands with a conflict. A later replay in turn takes it out | The text is what he last wrote. The judge still expects the word |
| 9810179 | Bo's word was in a rejected edit. His later whole copy moves it, and so adds it | Nobody had cut it, and he had it on show. The judge takes a moved word for unchanged |
| 9810516 | The law of the history comes after those of the cells and the conflicts, which hold | No value differs |
| Any schema 9800247 | The server's sum is 0.3 and the judge's 1.3 | The applied differences add up to 0.3. The judge seems to skip one whose typed figure equals the total |
