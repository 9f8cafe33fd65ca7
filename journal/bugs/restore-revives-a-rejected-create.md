# After a restore, an edit is rejected because its author once failed to create its record's id

**How it showed.** In the promise check's run of restores, with seed 8301 on five nodes. A device's create had been rejected as `id_taken`. It heard so, and later edited the record that has the id. A restore lost that edit.
Sent again, it was rejected as `record_missing`, and so was each retry. The device keeps the edit, and the same change can be made by hand.

**Cause.** The server tells an edit to the other record from one to the failed create by whether its `seen` has passed the rejection. A restore sets `seen` to 0.

**Fix.** None yet. Two ways were thought through, and neither was built. To keep `seen` would hide conflicts, since the restored log uses the same positions for other edits. To let every lost edit through would
change a stranger's record, if the create succeeded before the restore and fails after it. An op would have to say which create it rests on, and the protocol has no place for that.

**Test.** `lab/bugs/restore-revives-a-rejected-create.test.js`, which is expected to fail.

**Cost.** None.
