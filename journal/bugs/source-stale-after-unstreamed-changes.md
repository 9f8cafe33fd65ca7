# Records stayed stale after changes that the stream lacks

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model, and a check, by a model, of what the project's own documents admitted.

**How it showed.** A column was converted to the same type, replaced under its name, or had an enum's value renamed. Or a table left the publication for one transaction. The records kept their old values.

**The cause.** The signature had only names, and the publication was judged only as it stood.

**The fix.** The signature has each table's files, each column's number and labels, and the catalog rows of the publication. Write-back checks it before it writes.

**The test** is `TestChangesThatTheStreamLacksAreFound`.

**The cost.** `VACUUM FULL` and a new value of an enum now cause a comparison too.
