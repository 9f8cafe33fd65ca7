# Starting the PostgreSQL source made the database's own updates fail

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** With `REPLICA IDENTITY FULL` and a generated column on PostgreSQL 18, or with a partition that had no usable identity, every `UPDATE` and `DELETE` of the table failed once it was published, even after the source had stopped.

**The cause.** The source read only the root table's identity, and published without asking whether PostgreSQL could carry that identity.

**The fix.** It checks every partition first, and publishes stored generated columns on release 18. A table that would break is refused before a schema, a publication or a slot is made. One that becomes unsafe later is taken out of the publication as the source stops. [Checking the database](../source-checks-the-database.md) has the design.

**The tests** are `TestATableThatCannotBeFollowedSafelyIsRefusedWithNoTrace`, `TestATableThatBecomesUnsafeLeavesThePublication` and `TestOrdinarySetUpsAreFollowedBothWays`.

**The cost.** A table that becomes unsafe fails its updates for up to 5 s, or for as long as no source runs. Only an event trigger could prevent that, and it needs a superuser.
