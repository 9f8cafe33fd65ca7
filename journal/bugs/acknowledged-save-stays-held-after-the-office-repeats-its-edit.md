# After a restore, an acknowledged save stays held although the office has repeated its edit

**Found by** an independent test of recent fixes.

**How it showed.** A rule kept a visit's hours within its job's limit. After the backup the office lowered the hours over HTTP, and Ana saved a lower limit with her report. After the restore her save was held. The office repeated its edit, so the rule would have passed, but the save stayed held.

**Cause.** [An earlier fix](returning-claim-leaves-a-child-invalid.md) began to hold such a save. Only an edit that returned from a device had it judged again, and a repeat over HTTP is a new edit.

**Fix.** The rules' verdict names the child, and any change to that child has the save judged again. We did not let every edit do that for every refusal, since by reasoning a job that is reopened weeks later would then get work which its user had dismissed.

**Test.** `lab/bugs/rules-that-read-a-parent.test.js`.

**Cost.** In a restored cluster, while a space holds any edit, each of its edits looks for waiters once for each record that it writes. That was not measured. By reasoning, the save is applied however late the child is mended, even if its user has dismissed it.
