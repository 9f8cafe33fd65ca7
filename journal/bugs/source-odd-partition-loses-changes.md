# An unlogged partition, or one with another identity, lost changes

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** Its updates never arrived, or its deleted rows kept their records.

**The cause.** Only the root was checked, and an old row with no key was taken for the empty id.

**The fix.** Each partition is checked, and a change with no key causes a comparison.

**The test** is `TestATableThatCannotBeFollowedSafelyIsRefusedWithNoTrace`.

**The cost.** Nothing.
