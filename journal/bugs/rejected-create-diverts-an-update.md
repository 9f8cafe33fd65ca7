# An update is rejected because an earlier create of its record was

**How it showed.** In `fleet faults --moves` with seed 8402. A late create of a step followed its job to another space, and was rejected. Somebody there then made a step with that id. The job moved on, and came back to the first space with it.
An update of that id, as old as the create, was rejected as `forbidden` and kept. Had the job never moved, it would have been applied to the other person's step.
Seed 8406 had it too, in a space that the rejected create had only passed through.

**Cause.** A space notes an address for each create that it passes on, before it knows the verdict. The update goes there, and that space cannot tell that the step had been below the job, since both have left.

**Fix.** A departure now names the record that was moved, and all that went with it were below it. So a late edit that has a claim on that record may follow them, as it could have changed them before they left.
The claim is judged by identity, so that [a namesake gives none](late-edit-reaches-a-namesakes-child.md). The address stays, and the checker is unchanged.
If the other step has never been in the space that rejected the create, the update is still rejected there as missing, along with its create, and is kept.

**Test.** `TestAnUpdateOfAChildWhoseCreateWasRejectedReachesTheOneThatHasComeSince` in `internal/shard/space/guests_test.go`. Four of its five ways fail without the fix.

**Cost.** Format: one more key in the row of each departure.

**Review.** Four cases of its test fail without the claim on the moved record. In 600 random tours of up to seven moves through four spaces, with the rejected create at any point, the update always reached the step that had come since. With a namesake on tour too, [an edit could reach its child](late-edit-reaches-a-moved-namesakes-child.md), which is fixed.
