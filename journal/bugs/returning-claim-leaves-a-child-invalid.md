# In a restored cluster, a client can leave a child invalid by saying that its edit returns

**Found by** reading [the fix that caused it](acknowledged-change-to-a-parent-is-refused-after-a-restore.md).

**How it showed.** A returning change to a job's limit was applied although a visit was above it. That was seen with an ordinary device. By reasoning, a modified one could have made the same claim for any edit.

**Cause.** An edit that said it had been applied before the restore was spared the test of its record's children.

**Fix.** The exemption is gone. Such an edit is [held](rule-refuses-an-edit-that-returns-early.md) until it passes.

**Test.** `lab/bugs/rules-that-read-a-parent.test.js`.

**Cost.** If the change to the child was made over HTTP and is lost, the parent's stays held [until that is repeated](acknowledged-save-stays-held-after-the-office-repeats-its-edit.md).
