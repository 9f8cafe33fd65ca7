# The PostgreSQL source compares when in doubt

**The problem.** Write-back read the feed into five flags, and a table of cases turned those into writes. Thirteen stories left a row and its record apart with nothing in `problems`. Most were a case that the table lacked: a delete in a trimmed log, a child that came into sight, a stale collection.

| Option | Why it lost or won |
|---|---|
| Add the missing cases | Each earlier fix had done so |
| Follow the feed of all spaces, which sends whole records and ranges | It does the comparing itself, but it needs an admin's token, and does not say who wrote what |
| **Let the feed say only where to look** | Chosen. A lead has a space and a parent. What is written follows from the record and the shadow alone |

That is sound because of the barrier: when a record is read, the cluster has every change of the row but those that the shadow holds. Any other difference is the field's.
If the feed cannot name what changed, the space is marked as in doubt beside its cursor. It is then compared page by page, in up to a quarter of the source's time, records against shadows and shadows against records.

## Where the record is not simply right

- **After a restore** the row may be ahead. Its `restored` line has the values that are kept, and each leaves the line when the record has it again. Until the feed has caught up once, the source does not know which rows those are, so it writes only what an edit names.
- **At the first copy** a record with no row may be new from the field, or may have lost its row. It is listed as `no_row`.

In both cases, to delete the line says that the record is right. Release 0.4 told operators to delete `restored` lines that remained, and then left the rows alone. So the comparison that follows the upgrade lists such differences again, and does not write them, if the cluster has ever been restored.

A child's row is deleted only if the server says that the record is deleted, erased or outside the version. One that "does not exist" may have been lost, and is listed.

## When has a lost sum returned?

| Option | Why it lost or won |
|---|---|
| Keep the identity of every edit that was written back | Exact, but it grows with all field work since the oldest backup |
| Wait until the record equals the row | New work usually comes with the returning edits, so the two never meet |
| Never lower the row | Wrong for a stock that is drawn down |
| **Wait until an edit takes the record to the row's figure or past it, in the direction of the last write-back** | Chosen. It is a guess only if the lost edits went both ways |

## Wrong guesses

- The place of a write was the position of the edit that led to it. The record is read later and may have more, which did no harm while only named fields were written. It is now the position of the read.
- A lead's space was trusted. After a restore that space may never have heard of the record, and a random day listed five children as deleted that were alive elsewhere. The source now also looks where the row's first ancestor is.
- Records with no row were first listed in every space at the end of the first copy. If that copy was interrupted, work that had been done since was listed too. Only spaces that existed before the source began are listed now.
- We feared that a comparison would write a field's default over a null. The cluster refuses that null, so the row is listed already.

## The law

`TestAtRestEachRowAgreesWithItsRecordOrIsListed` draws the columns' types, partitions, a trigger and the database's zone. The database and three offline tablets then work through changes to both schemas, a lens that fails, trims, moves, deletes, stops and a restore. Each value is made from a number that is used once, and a trigger notes every number that reaches the table, so a garbled value shows even if it is later replaced.
It stops the source within the process, and leaves real kills to the older random histories. It does not judge who should have won.

Its first 550 or so stories found [a deadlock](bugs/source-copy-waits-for-its-own-waiter.md), [an edit to no space](bugs/source-sends-an-edit-to-no-space.md), [a trim behind a restore](bugs/source-misses-a-trim-behind-a-restore.md), [a forgotten move](bugs/source-forgets-a-move-on-its-way-round.md), and a needless stop for a table whose rows had all been deleted before a rewrite.

## What is left

Of 22 random days of a utility, with a restore in each, 8 had faults. Four of those led to fixes: a missing line for a deleted job, [a deleted child's row](bugs/source-deleted-child-waits-for-a-part.md) and [a repeated move](bugs/source-repeats-a-move-that-was-not-lost.md). In the other four, the cluster refused or held a device's returning edit, over a rule or a move that the source had already repeated. Those were not traced.

**Review.** A model that had not written this played some twenty stories on real processes, and several on release 0.4 too. A comparison changed no row of seventeen columns of many types, nulls and empty values among them. Sums counted once through an upgrade, a start as new, and restores with moves and with a space that the backup lacked. Rows of deleted parents stayed. It found that [a second restore overwrote rows](bugs/source-second-restore-overwrites-rows.md). Two finds are left. If the cluster has ever been restored, a sum that is lowered while the source is being upgraded is listed as `restored`, and waits for its line to be deleted. A column that is added for a sum, and filled with the records' figures, doubles them, as in 0.4. To write it over the record would be worse, since a default of 0 would then erase the field's figures.
