# A record that is given to a parent which has moved is left with neither

**How it showed.** Readings refer to jobs, with `on_delete: cascade`. Ana, offline, gave a reading to another job, which had moved meanwhile. The edit was applied in the old space, where it names a job that is not there, so neither job has the reading. The reverse is as quiet: a reading that has moved, and is given to a job that stayed, is in the new space and names nothing there. With a collection that was extracted from a list, both edits are rejected and kept.

**Cause.** A reference may name a record that does not exist, so nothing checked one that cascades, as the parent of a link is checked.

**Fix.** An op that points such a reference at a record which has left the space is rejected as `record_missing`, and kept. So is a forwarded op that changes the reference to a record which the new space lacks. To write the reference unchanged is allowed.

**Test.** `TestALateEditLeavesNoRecordWithoutItsParent` and `TestAChildIsNotCreatedUnderAParentThatItCannotFollow` in `internal/shard/space/parents_test.go`.

**Cost.** None.

**Review.** A second reader tried records with two parents, of which one moved. That showed [an ordinary edit that the fix rejected](late-edit-to-other-parent.md), which is fixed.
