# An unchanged row was bad if a rule had frozen its record

**Found by** an independent test of the fix to [an upsert's bases](../what-a-row-said.md), by a model. No release has it.

**How it showed.** A rule forbade changes to finished jobs. A nightly file had a cell that equalled its default, or came under a new subject. Each finished job's row was then bad on every night, although it changed nothing.

**Cause.** Such a row now sends an edit, so that its base has the cell, and the rule refuses that as it does any update.

**Fix.** A row is not bad if a rule refuses an edit that only repeats what the source had said, or what is on show. A row that has changed is still bad, even if its record has the new value, since its base would never learn of the change.
To let such edits pass the rules was the other option, but whoever may not write a record could then change its base.

**Test.** `TestARowThatChangesNothingIsNotBadIfARuleFreezesItsRecord` in internal/ops/cli.

**Cost.** The edit is still sent on each night, and is listed among the space's rejected edits. The base lacks that cell for as long as the rule holds, as it did in release 0.4.
