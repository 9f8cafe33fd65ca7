# The sink keeps an erased value if a trigger refuses both updates and inserts

**Who found it.** An independent test of the fixes to imports and sinks, by a model. It is new since release 0.4.

**How it showed.** A table had an added column that was always filled, and a trigger that refused to insert or update a job with no contact. The only contact was erased, and stayed in the row. The sink names the row, and holds `as_of` back.

**The cause.** Release 0.4 deleted such a row, and so destroyed the added column's value in silence. The first fix made `removeErased` in `internal/ops/sink/erased.go` spare any row with a filled added column. The second deletes and inserts the row at once, with those values, and has a test that failed without it. This bug is what remains when the trigger refuses that insert too.

**Fix.** The sink then puts null in the columns that an erasure can have changed, and leaves the rest. It tries an update, and then a delete with an insert. The row stays among the refused, and is made right once the trigger allows.

**What is left.** Triggers that refuse every write leave only a delete, which would destroy the added column's value. The sink does not switch the owner's triggers off, so it keeps that row, and names it.

**Test.** `TestAnErasedItemGivesWayToNullIfATriggerRefusesTheRowsNewValues` in `internal/ops/sink`. The test of a row that stays had a trigger on inserts alone, which no longer keeps the value. It now has one on updates too, and the same assertions.

**Cost.** The sink cannot tell an erasure from another change to a list. So if its space has had any erasure since ten minutes before `as_of`, such a refused row may show null for a list, or for a field with a default or a formula. That lasts until the trigger takes its change.

**Review.** An independent test, by a model, saw the new test fail without the fix, and read the change, but played no new story. The changed test is as strict as it was, and its former case is now the new test's first. The cost above had said that the null lasts ten minutes.

[A script](../../lab/open/office/sink-keeps-an-erased-value-behind-a-trigger-that-refuses-every-write.mjs) shows what is left, on a real PostgreSQL.
