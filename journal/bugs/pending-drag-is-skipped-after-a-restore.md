# After a restore, the drag of an entry that has yet to return is skipped

**Found by** reading the code.

**How it showed.** Ana added a visit after the backup, and Bo dragged it to the top, offline. After the restore he reconnected first. His edit was acknowledged and did nothing.

**Cause.** A position for a missing entry is skipped, since devices write those beside entries that their users never touched. Only edits that had been applied before the restore were excepted.

**Fix.** A pending edit from before the restore that only reorders waits for the entry too, unless that is erased.

**It is still open** for a save that also changes something else: its drag is skipped, and nobody is told. We first held those too, which [kept a report back for good](pending-save-with-a-drag-is-held-for-a-lost-http-entry.md).
We also weighed having the space keep the skipped position, and give it to the entry's create when that returns. That was not built, since no rule would then have judged the drag as its author's.

**Test.** `lab/bugs/returning-edits.test.js`, where the open case is expected to fail.

**Cost.** If the entry never returns, the edit stays held until it is retried. A test of that is expected to fail in `lab/bugs/held-after-a-restore.test.js`.
