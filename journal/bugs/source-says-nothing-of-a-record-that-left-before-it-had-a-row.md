# A job that is raised and archived offline never reaches the database, and is not listed

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A technician made a job and queued its move to a space that `--space` cannot name. The database got no row, and `problems` stayed empty.

**The cause.** Write-back reads a record where it is now, and passed over any with no row in such a space, since those are usually none of the source's.

**The fix.** If the feed brought it from a space that the source does follow, it is listed as `to_database`. It becomes a row once it is moved back. To insert it with its former space would have made the source move it back by itself.

**The test** is `TestARecordThatLeavesTheSourcesSpacesBeforeItHasARowIsListed`.

**The cost.** Each such line is tried again every 15 minutes, until an operator deletes it.
