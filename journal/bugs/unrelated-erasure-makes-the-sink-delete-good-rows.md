# An unrelated erasure made the sink delete good rows

**Found by** an independent test of the fixes.

**How it showed.** A customer was erased. A trigger then refused changes to jobs for a while, and the table lost all 20 jobs, of which one had changed.

**Cause.** A fix for [erased values behind a trigger](trigger-keeps-an-erased-item-in-postgres.md) removed every refused row of a space that had had a recent erasure. The sink copies such a space again, so every row was refused.

**Fix.** That fix was undone, since the bug that it closed is narrower, and the sink reports it. A better one must know which rows an erasure has changed.

**Test.** None of its own. The tester's story passes again.

**Cost.** An erased value again stays while a trigger refuses the change to its row.
