# Renumbering rows under a deferrable key deleted their records

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** `SET id = id + 1` left two records for five rows.

**The cause.** Two rows share a key in the middle of such a transaction, and a shadow is filed by key.

**The fix.** A deferrable key is refused. To follow it would need whole transactions in memory, and inserts could not use `ON CONFLICT`.

**The test** is `TestATableThatCannotBeFollowedSafelyIsRefusedWithNoTrace`.

**The cost.** A source on such a table stops, until the key is made `NOT DEFERRABLE`.
