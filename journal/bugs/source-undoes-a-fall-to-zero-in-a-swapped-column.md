# Write-back undid a sum's fall to 0 in a column that had been swapped for its copy

**Who found it.** An independent test of [the fix to swollen shadows](source-swells-the-shadows-of-a-wide-table.md), by a model. Release 0.4 does not have it. It is only half mended.

**How it showed.** The office added a copy of a sum's column, and a `VACUUM FULL` had the source compare the tables. The copy was filled and swapped in, and a row went from 5 to 0 before the source had compared them again. Write-back put 5 back, with no conflict and no line. Rows that both sides had added to had conflicts.

**The cause.** That fix stopped watching columns that were older than the last comparison, so the copy had no proof. A 0 in a new column with no proof is taken for a column that was added empty.

**The fix** watches a table's last 16 columns, however old.

**The test** is `TestACopyOfASumsColumnMayBeOlderThanTheLastComparison`.

**The cost.** A wide table of zeros has up to 16 notes for each sum in each shadow, at about 50 bytes each.

**Still open.** A comparison forgets the proofs. If one comes between the filling and the swap, a row that is not written in between has none, and its fall to 0 is undone in the same way. The comparison could note the proofs itself. See [the script](../../lab/open/user/source-undoes-a-fall-to-zero-in-a-swapped-column.mjs).
