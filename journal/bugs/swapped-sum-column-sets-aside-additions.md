# A sum's column that is swapped for a copy sets the field's additions aside

**Who found it.** A model that reviewed the fix for a sum's column that is added again. That fix had caused it.

**How it showed.** The office widened a column in the usual way: it added one, copied the figures, dropped the first and renamed the second. It then added 5 minutes to a job before the source had read the table. That figure replaced a technician's 90 minutes, with a conflict. Release 0.4 counted both.

**The cause.** The source could not tell a copy of the former column from a new one that had been filled from the records. To take the second for the first counts additions twice, and tells nobody.

**Options.** Only the last was built.

| Evidence for a copy | Outcome, by reasoning |
|---|---|
| PostgreSQL's catalog | It does not say when a column was added, once that has been renamed |
| Most rows have their former figures | Under load most do not |
| The two columns were in the table at once | The new one may still have been filled from the records |
| Some row had the same figure in both | Write-back changes only the old column. A row that it wrote after the copying would lose that addition, untold |
| Each row had the same figure in both when the stream last showed it | Exact for that row |

**The fix** is `internal/ops/source/twins.go`. A shadow notes the unused columns that had a sum's figure, and the comparison reads the same from the part of the slot that it skips. If such a column has left the table together with the sum's own, the row's change is a difference.

**The tests** are in `twins_test.go`. Two of them show that a copy which has fallen behind, and a column that was dropped earlier, prove nothing.

**The cost.** The stream compares each sum with the unused columns behind it, among the table's last 16, and a comparison for a new sum's column reads the slot once more.
A row without the proof still has a conflict: one whose copy fell behind or was null, one that another comparison has read since, and any after `--copy-again`.

The first test failed now and then on a busy machine for that reason. It added its column before the source's first copy had ended, so that copy gave way and read the rows again. It now waits until the source follows.

**Review.** A second model swapped a column three times a run, while a trigger kept the copy level and both sides added, with and without kills of the source. No sum was wrong untold. A run with kills, partitions and the old column kept had 9 conflicts in 60 rows, which were not traced. It found that [a wide table's shadows swelled](source-swells-the-shadows-of-a-wide-table.md).
