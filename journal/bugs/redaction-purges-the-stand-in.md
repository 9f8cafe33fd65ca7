# A device that catches up after an erasure shows a child without its parent

**How it showed.** In a review of [the fix that leaves an empty deleted record](erasure-purges-a-parent-before-its-child.md) in place of one that is being erased. A device has a job and its photos, and is offline during the job's erasure.
When it catches up, the job goes in one change, and a photo that a later command took shows until that command's change (P2).

**Cause.** The erasure's redaction turns every op on the record into a purge. That included the create and the delete of the stand-in, so only devices that were following at the time ever had it.

**Fix.** A redaction leaves alone a create or a delete with no values that follows a purge of its record in the same edit. Only the server writes such an edit.

**Test.** Both cases of `TestAnErasureLeavesNoChildWithoutItsParent` in `internal/shard/space/erase_rounds_test.go` now also read the log as the erasure has left it.

**Cost.** None. The stand-in has only the id, which stays anyway.

**Review.** A child and a grandchild were made after the plan. The erasure then met a restart, a late create of the root, or the erasure of another record during it or after it.
Each time the log kept every stand-in until the children had gone, and no erased value was left. An edit that was forged to look like a stand-in, and had a value as well, lost that value.
