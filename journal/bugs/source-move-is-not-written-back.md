# A move that could not be written back was not listed

**Found by** an independent test that played a utility's working days, by a model, and an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** A job went to an archive that `--space` cannot name, and late work on it never reached the row. Or the space's column was in the key, and the row kept its crew.

**The cause.** The first gave no columns, which passed for nothing to do. In the second the key was copied over the new value.

**The fix.** Both are listed as `to_database`. Each retry writes the other columns from wherever the record is.

**The test** is `TestAMoveThatCannotBeWrittenIsListed`.

**The cost.** Each archived record whose row remains has a line, and is read every 15 minutes.
