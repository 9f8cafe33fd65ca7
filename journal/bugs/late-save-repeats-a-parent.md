# A late save of a whole record was forbidden, for naming the parent that it already had

**How it showed.** A reading moved with its job, to a space that has a site of its own with the id of the reading's. Ana, offline, saved the reading with a note, and with both references as they were. Her edit was rejected as `forbidden`, and kept.

**Cause.** A forwarded op may name no parent that did not come with its record, and that took in one which the op does not change.

**Fix.** It may name a parent that its record already has in the new space, since that attaches nothing.

**Test.** `TestALateEditMayRepeatAParentThatDidNotComeWithItsRecord` in `internal/shard/space/parents_test.go`.

**Cost.** None.

**Review.** Its test fails without the fix. We repeated the parent in an update, a create, and a restore with an update, while the new space's site was live or deleted, and while the reading was deleted. In the same edit we tried to give that site a new reading, and to delete it. Nothing was attached to it, and it was neither deleted nor restored.
