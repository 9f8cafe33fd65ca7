# A renamed table was copied as new

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** Every row was written over its record, and a deleted row kept its record.

**The cause.** Shadows, problems and the journal are filed under the table's name.

**The fix.** When a collection's table has another name, all of those are filed anew in one transaction. To file them by collection would have changed what operators read in `problems`.

**The test** is `TestARenamedTableKeepsItsShadowsAndItsJournal`.

**The cost.** The journal is rewritten once for each rename.
