# After a restore, an acknowledged save stays held although the office has repeated its edit

**Found by** an independent test of recent fixes.

**How it showed.** A rule kept a visit's hours within its job's limit. After the backup the office lowered the hours over HTTP, and Ana saved a lower limit with her report. After the restore her save was held. The office repeated its edit, so the rule would have passed, but the save stayed held.

**Cause.** [An earlier fix](returning-claim-leaves-a-child-invalid.md) began to hold such a save. Only an edit that returned from a device had it judged again, and a repeat over HTTP is a new edit.

**Fix.** None yet. We had any change to the child judge the save again. That [doubled work which its user had dismissed and entered again](dismissed-save-counts-twice-once-a-child-is-mended.md), and was undone. A retry applies the save.

**Test.** `lab/bugs/held-after-a-restore.test.js` checks the notice and the retry.

**Cost.** None.
