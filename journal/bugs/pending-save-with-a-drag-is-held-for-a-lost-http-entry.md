# After a restore, a pending save is held for a dragged entry that never returns

**Found by** an independent test of recent fixes.

**How it showed.** After the backup the office added two visits over HTTP. Offline, Ana wrote her report and reordered the visits in one save. After the restore the whole save was held, with the report, until she retried it.

**Cause.** [An earlier fix](pending-drag-is-skipped-after-a-restore.md) had a pending drag wait for its entry. The server cannot tell an entry that a device will send again from one that came over HTTP and is lost for good.

**Fix.** Only an edit that does nothing but reorder waits. In any other the position is skipped and the rest is applied, as in release 0.2.

**Test.** `lab/bugs/returning-edits.test.js`.

**Cost.** The earlier bug is open again for such a save: its drag of a colleague's entry is skipped if it arrives before that entry has returned. A test in the same file is expected to fail. To mend both, the server would have to apply the save and keep the position for later, which was not built.
