# The database's older reassignment undid a dispatcher's move, and nobody was told

**Found by** an independent test of a review's leads, by a model.

**How it showed.** While the source was stopped, the row went to crew 2 and the record to crew 3. The record was then taken to crew 2.

**The cause.** A move fetches the record from wherever it is.

**The fix.** The row still wins, since the two clocks cannot be compared and the database is the system of record. The row is listed as `moved`, with both spaces.

**The test** is `TestAMoveThatOverrulesTheFieldsIsListed`.

**The cost.** If the source is killed between that move and its next commit, the line is not made.
