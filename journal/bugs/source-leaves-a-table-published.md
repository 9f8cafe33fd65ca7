# A table that the source no longer followed stayed published, and its updates could fail

**Found by** an independent test of the source's checks and comparisons, by a model.

**How it showed.** A table was taken out of `--table`. Later its key was dropped, and PostgreSQL refused every update of it, since it was still in the source's publication. Release 0.4 had taken it out.

**The cause.** The new check of the publication asked only whether each table that is followed is in it. Only those tables are checked for being safe to publish.

**The fix.** Before a copy, the source drops all other tables from its publication. If it does not own that, it prints the statement for the owner.

**The test** is `TestATableThatIsNoLongerFollowedLeavesThePublication`.

**The cost.** One query for each copy.
