# A row at an older version replaces somebody's enum value with no conflict

**Who found it.** Random stories of upserts showed it while imports were being fixed (seeds 65 and 1126, of which 65 fails on release 0.4 too). An independent test, by a model, wrote its script.

**How it showed.** An import set a status that only version 2 has, and Ana set another. A changed row at version 1 then replaced hers with no conflict.

**Cause.** The importer sent the base as its own version shows it. That was the very value which Ana had written, so the leader took the import to have seen hers.

**Fix.** The answer about bases now names each field whose base and record look alike in the row's version, but differ in another. The importer writes a change to such a field with no base, which is a conflict with whoever else has written it. The resolver is unchanged.

**Test.** `TestARowAtAnOlderVersionConflictsWithAValueThatItCannotTellFromItsBase` in `internal/ops/cli`. The same 250 random stories of upserts had no failure, and the same bad rows, before and after the change.

**Cost.** For a record that others have written to, each field with several forms is folded twice more. A field that merges, or of which the version shows several parts, is not compared.

**Review.** An independent test, by a model, read the change and found no fault. It played no new story.
