# A correction overwrites a colleague who has written the rejected value

**How it showed.** In the review of [the fix to corrections](corrected-edit-conflicts-with-a-bystander.md), in 72 of 900 random cases. Ana changed a first name from "Ada" to "Anne" in an edit that was rejected, and then to "Augusta".
Bo, on a version that joins the names, had made the same change to "Anne". His value was replaced with no conflict, against P12. The same happened behind a `wrap`.

**Cause.** Her second write had "Anne" as its base, and the record held that. So the merge concluded that Bo had not changed the first name.

**Fix.** The server already follows such a base back through the rejected edits that led to it. If the record holds it all the same, somebody else has written it, and the correction is logged with no base. It then conflicts with the write that it had not seen, as a plain field's would.

None yet for a correction that follows its record to another space. Only the old space has the rejected edit, and only the new one has the record, so neither can make the test.
The old space could take the base from every such correction that it forwards. That has not been built.

**Test.** `TestACorrectionConflictsOnlyWithAChangeToItsOwnPart` in `internal/shard/space/carried_test.go`, where the office writes "?". None of the 900 cases is now silent.
`TestACorrectionThatFollowsItsRecordTellsWhoeverWroteTheRejectedValue` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** Behind a `wrap` into a set or a list this is a conflict, where a direct edit would have kept both members.

**Review.** We played 400 random histories of a split name on a space, with the fix and without it. In each, one writer's edits are rejected at random, and another changes either part. No value differed. Twelve gained a conflict, each for a colleague's value that was replaced, and none is left silent.
