# After a restore, the drag of an entry that has yet to return is skipped

**Found by** reading the code.

**How it showed.** Ana added a visit after the backup, and Bo dragged it to the top, offline. After the restore he reconnected first. His edit was acknowledged and did nothing.

**Cause.** A position for a missing entry is skipped, since devices write those beside entries that their users never touched. Only edits that had been applied before the restore were excepted.

**Fix.** A pending edit from before the restore that only reorders waits for the entry too, unless that is erased.

A save that also changed something else still had its drag skipped, in silence. Release 0.4 [now holds it](../known-bugs/returns.md) too, although that [can keep a report back until it is retried](pending-save-with-a-drag-is-held-for-a-lost-http-entry.md).

**Test.** `lab/bugs/returning-edits.test.js`.

**Cost.** If the entry never returns, the edit stays held until it is retried. That is tested in `lab/bugs/held-after-a-restore.test.js`.
