# A row that is deleted twice while its record is hidden comes back

**Who found it.** An independent test of [the fix to owed deletes](source-lists-the-delete-of-a-child-that-returned-hidden.md), by a model. Release 0.4 has it, as it has for a single delete. The held delete that this fix replaced did not. It is open.

**How it shows.** A technician deletes a job. The office deletes a part's row, inserts it again, and deletes it again. When the job is restored the part comes back, and write-back inserts its row. Nobody is told.

**The cause,** by reading. The insert clears `OwesDelete` in `shadow.take`, and the cluster refuses it, since the record is hidden. The source then believes that the cluster has no such record, so the second delete sends nothing.

**Why it is open.** The debt should last until an insert has been accepted. But a shadow is not read for an accepted edit, and a debt that stayed too long would delete a record that the field has restored. There was no time to test that.

**The test** is [a script](../../lab/open/user/row-that-is-deleted-twice-while-hidden-comes-back.mjs).
