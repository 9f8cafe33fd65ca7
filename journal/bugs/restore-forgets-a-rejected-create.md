# After a restore, a change to a rejected create reaches the record that has its id

**How it showed.** By looking for the opposite of [an edit that is wrongly rejected](restore-revives-a-rejected-create.md), and then in a test. Ana's create is rejected as `id_taken`, and her change to it as `record_missing`.
A restore loses both rejections. Her retry of the change is then applied to Bo's record on the other side of the partition. It is a conflict only if that record had a value in the field. A change that was still pending at the restore should do the same.

**Cause.** Only the server's mark of the rejection keeps such an edit from the other record, and the backup is older than the mark.

**Fix.** None yet. One way was thought through, and not built. The device could flag its edits to the records of a rejected create, for the server to reject. But a verdict does not say which of an edit's creates was refused,
so edits to its other records would be rejected for good.

**Test.** `lab/bugs/restore-forgets-a-rejected-create.test.js`, which is expected to fail.

**Cost.** None.
