# A field that is computed from another record was never written back

**Found by** a review of the code, by a model.

**How it showed.** A visit's `job_status` stayed `open` in its row.

**The cause.** A change that names a whole collection as stale was skipped. So were the source's own edits, which can change such a field too.

**The fix.** Such a change has the space compared. If a column with a formula is written back, the source's own edits give leads as well. [Comparing when in doubt](../source-compares-when-in-doubt.md) has the design.

**The test** is `TestAFieldThatIsComputedFromAnotherRecordIsWrittenBack`.

**The cost.** Comparisons take up to a quarter of the source's time. With such a column, each changed row's record is read once more.
