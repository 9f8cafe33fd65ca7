# The PostgreSQL source missed changes that replication does not carry

**How it showed.** Rows and records stayed unequal, and nothing was reported, after a partition was attached, detached or truncated, after a table was dropped from the publication, and after any change to a table that inherits from a followed one.

**The cause.** The stream has nothing for the first four. It names an heir's rows by their own table, although the first copy reads them as the parent's.

**The fix.** The signature of a mapping has the file of each partition, and the source looks at its publication along with the columns. If either has changed, it compares the tables again. A table with heirs is refused.

A file also changes when the whole table is truncated, so a restart would have passed the stop that guards against that, and deleted every record. So a comparison that follows a new signature stops if a table has become empty. It does not stop for one that is partly filled again.
A table that leaves the publication and returns between two looks, which are 5 s apart, or while no source runs, is still missed.

**The tests** are `TestPartitionsAreFollowed`, `TestAPublicationThatLosesATableIsMended`, `TestACopyThatNobodyAskedForEmptiesNoCollection` and a case of `TestMistakesAreNamedWithTheirCures`.
