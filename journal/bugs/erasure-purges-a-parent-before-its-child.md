# An erasure purges a record before some of its children

**How it showed.** In the promise check with faulty hardware, with seed 8803. A device showed a photo without its job. The log has the photo's create at position 1652, the purge of the job and its other photos at 1653,
and the purge of that photo at 1657, 0.3 s later. The device was right about the log: the space itself held a photo without a job.

**Cause.** The first command of an erasure purges what its plan has found, and the root is among that. A child that was made after the plan was read is left for the next plan. So is every child that does not fit in one command of 1,024 records.
A missing parent hides no child, so until the next command any read at a version with a cascading reference shows the child. A version that has it as a list's item does not.
If the erasing node dies in between, that lasts until another carries on.

**Fix.** The command that purges a record now leaves an empty deleted record in its place, as an expiry does, if its collection can hide others. That hides whatever is still below it, on the nodes and on devices.
It is only in the log and the pages, so edits to the record are rejected as before. It is purged just before the erasure is announced.
To purge the root last would have let a writer hold the erasure up by adding children, and the root move away meanwhile.

**Test.** Both cases of `TestAnErasureLeavesNoChildWithoutItsParent` in `internal/shard/space/erase_rounds_test.go`.

**Cost.** Three more ops in the log for each erased record of such a collection. Until the announcement, it is listed among the deleted records, with its id alone.

**Review.** The stand-in [did not survive the redaction of the log](redaction-purges-the-stand-in.md), so a device that caught up later still showed the child. That is fixed. By reading, the stand-in cannot be moved, since only the index says what is live, and its ops fit in one edit.
