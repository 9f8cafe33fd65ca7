# After a restore, a pending save is held for a dragged entry that never returns

**Found by** an independent test of recent fixes.

**How it showed.** After the backup the office added two visits over HTTP. Offline, Ana wrote her report and reordered the visits in one save. After the restore the whole save was held, with the report, until she retried it.

**Cause.** [An earlier fix](pending-drag-is-skipped-after-a-restore.md) had a pending drag wait for its entry. The server cannot tell an entry that a device will send again from one that came over HTTP and is lost for good.

**Fix.** Only an edit that does nothing but reorder waits. In any other the position is skipped and the rest is applied, as in release 0.2.

**Test.** `lab/bugs/returning-edits.test.js`.

**Cost.** It opened the earlier bug again, which lost a drag in silence. So release 0.4 has undone this fix, and [now holds it](../known-bugs/returns.md), with a notice. A retry applies it.
