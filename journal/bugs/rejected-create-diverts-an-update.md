# An update is rejected because an earlier create of its record was

**How it showed.** In `fleet faults --moves` with seed 8402. A late create of a step followed its job to another space, and was rejected. Somebody there then made a step with that id. The job moved on, and came back to the first space with it.
An update of that id, as old as the create, was rejected as `forbidden` and kept. Had the job never moved, it would have been applied to the other person's step.
Seed 8406 had it too, in a space that the rejected create had only passed through.

**Cause.** A space notes an address for each create that it passes on, before it knows the verdict. The update goes there, and that space cannot tell that the step had been below the job, since both have left.

**Fix.** None yet. We considered two, and wrote neither. To take the address back needs the verdict to say which records an edit had created. To let an update pass wherever its record left along with a guest would give its writer a claim
on records that were never below one. The checker is unchanged, and still reports this.

**Test.** `TestAnUpdateOfAChildWhoseCreateWasRejectedReachesTheOneThatHasComeSince` in `internal/shard/space/known_test.go`, which is expected to fail.

**Cost.** None.
