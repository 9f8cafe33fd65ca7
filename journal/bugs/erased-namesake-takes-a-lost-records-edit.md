# An edit to a record that a restore has lost is emptied when a namesake is erased

**How it showed.** In random stories, during a review of [the fix for a record that had moved away](erased-namesake-takes-an-edit-after-a-restore.md). After a backup, a job leaves, a second takes its id, and a device edits that one.
The cluster is restored, and the first job is erased. The edit is rejected as `record_erased`, which takes its values. Without the erasure it is rejected as `record_missing`, and kept.

**Cause.** The position that the edit means is one that the restore has lost, so the check for erased records goes by the id alone. It does not compare the records' identities.

**Fix.** None yet, and none has been tried. One must still empty an edit whose lost record was made again and then erased.

**Test.** `TestAnEditToALostRecordOutlivesTheErasureOfANamesake` in `internal/shard/space/known_test.go`, as an expected failure.

**Cost.** None.
