# The source swells the shadows of a table with many zeros

**Who found it.** An independent test of [the fix to a swapped sum's column](swapped-sum-column-sets-aside-additions.md), by a model. That fix had caused it, and no release had it.

**How it showed.** A table had five sums and 150 numeric columns that the source did not use, all at 0, as is common in an ERP. One update of its 3,000 rows took each shadow from 180 to 37,892 bytes, in the ERP's own database. It reached the cluster in 8 s, against 0.5 s with release 0.4 (on a busy machine).

**The cause.** Each unused column that had a sum's figure was noted in the row's shadow as a possible copy of it, once for each sum. Each note was also looked up in a list of all the others.

**Options.** To pass over zeros would leave a row at 0 with no proof, and that is the row to which the field most often adds. A limit on the columns alone would still cost every wide table something.

**The fix.** The state has the number of each table's last column at the last copy. Only newer columns are watched, and only among a table's last 16. The same run then leaves 180 bytes.

**The test** is `TestColumnsThatHaveASumsFigureByChanceDoNotSwellTheShadows`.

**The cost.** A copy of a sum's column that was added before the source last compared the tables may have no proof, and a change to it is then a conflict. Newly added columns of zeros still cost about 50 bytes a row for each sum at 0, until the next comparison.

**Review.** Another model found that the first half of this fix [undid the office's changes](source-undoes-a-fall-to-zero-in-a-swapped-column.md), and took it out. The state has no such numbers now, and a table's last 16 columns are watched, however old. The run above leaves 4,272 bytes. The test's first limit went from 0 twins to 16.
