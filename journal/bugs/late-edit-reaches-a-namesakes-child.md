# A late edit overwrote the child of another job that had taken the id

**How it showed.** In a test that was written for [another fix](rejected-create-diverts-an-update.md). Job `j` went from Ana's space to a second, and on to a third. The second crew then made a job `j` of its own, with a photo `p`.
Ana's late create of a photo `p`, or her update of it after that, overwrote theirs, though she had no right to their space. It did so wherever their job had moved since.

**Cause.** A space remembers that `j` came from Ana's, and gives her late edits a claim on what is below `j`. It went by the id, both for a parent that is there and for one that has left.

**Fix.** A parent that the space has made as a namesake gives no claim. One that has left gives a claim only on those departures in which the record had the identity of the one that the edit would follow.

**Test.** `TestARejectedCreateGivesNoClaimOnTheChildOfAnotherJob` in `internal/shard/space/guests_test.go`. Its two cases with a namesake fail without the fix.

**Cost.** None. The edits are rejected and kept, as they are if the other job has another id.

**Review.** Its test fails without the check of a parent that is there. Random tours of both jobs through five spaces, with a late create, update and delete, [broke it in two ways](late-edit-reaches-a-moved-namesakes-child.md) once the namesake had moved. Both are fixed.
A late create is still rejected and kept if a space on its job's way has since used the child's id, even though it only passes through that space.
