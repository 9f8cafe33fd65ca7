# The source doubles a sum whose column is added with its figures

**Who found it.** An independent test of the fixes to the PostgreSQL source, by a model.

**How it showed.** A column for a sum is added to a table, and filled with the figures that the records already have. The source doubles them, in both the records and the rows. Release 0.4 does so too.

**The cause.** `opsFor` sent each change to a sum as a difference from the row's former figure. That is right only if the former figure was a part of the record's, and a new column has none.

**The fix** is in `internal/ops/source/new_sums.go`. The copy that follows a new column notes the sum as unshared in each row's shadow. The row's first figure other than 0 is then sent with no base. So it replaces the record's, as a value in any other new column does, and the cluster opens a conflict if they differ.
The note ends when either side has taken a figure from the other, or if the copy finds that the record has none.

| Option | Outcome, by reasoning |
|---|---|
| Treat only the figures that the copy finds as counts | It misses `ADD minutes int DEFAULT 0`, followed later by the `UPDATE` that fills it |
| Treat every change from an empty cell as a count | The first addition to any row would replace the field's, where today both count |
| Read the record, and hold and list a row that differs | It stops the row's other changes, and costs a read for each row. The figure can change between the read and the edit |
| **A note in the shadow, and a write with no base** | The leader compares the figures, in the same step in which it writes |

**The tests** are `TestTheFiguresOfASumsNewColumnAreNoDifferences` and `TestASumsNewColumnMayBeFilledAfterItsCopy`.

**The cost.** That one copy writes each of the table's shadows up to twice. If a new column is left empty and is not written back, its first addition replaces the figure that the record had, with a conflict, since it cannot be told from a late filling.
A column that was dropped and is added again goes on from the figure that its row last had. Sums that have been doubled already stay so.

**Review.** A model that had not written the fix added the column empty, filled, filled from a stale figure, and while the source ran. Each total was right or had a conflict, and an upgrade from 0.4 took no sum for new. Both costs above are real. With no write-back, an addition of 3 to an empty column replaces 90 with a conflict, where 0.4 gave 93. A column that is added again counts additions twice with nobody told, which is now a known issue. A kill during the copy was not tried.
