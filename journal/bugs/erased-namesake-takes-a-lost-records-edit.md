# An edit to a record that a restore has lost is emptied when a namesake is erased

**How it showed.** In random stories, during a review of [the fix for a record that had moved away](erased-namesake-takes-an-edit-after-a-restore.md). After a backup, a job leaves, a second takes its id, and a device edits that one.
The cluster is restored, and the first job is erased. The edit is rejected as `record_erased`, which takes its values. Without the erasure it is rejected as `record_missing`, and kept.

**Cause.** The position that the edit means is one that the restore has lost, so the check for erased records goes by the id alone. It does not compare the records' identities.

**Fix.** [Records now have lasting identities](positions-cannot-tell-namesakes-apart.md). When one is erased, the space notes its identities. An edit that names another is rejected as `record_missing` and kept, and so is one that the space had kept already.
A lost record that is made again by the same create has the same identity, so its edits are erased with it. They are also erased if the erasure reserves the id, as `erase again` does.

**Test.** "it is lost, and the first is erased" in `internal/shard/space/restored_test.go`. In `identity_test.go` beside it, `TestAKeptEditToALostRecordOutlivesTheErasureOfANamesake`, `TestAnEditToALostRecordIsErasedWithIt` and `TestAnErasureThatReservesAnIDTakesTheEditsToALostRecordToo`.

**Cost.** An erasure reads each record that it purges, and keeps one more row for it.

**Review.** The tests that an edit is spared fail if the server ignores names. [Two kinds of kept edit were spared wrongly](edit-by-another-name-outlives-erasure.md), which is now fixed.
