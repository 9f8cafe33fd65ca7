# A retry doubles its item if it names its record by an alias

**How it showed.** In the review of [the fix that caused it](namesakes-conflict-drops-an-addition.md), with a real node. Ana's create of a job merges with the office's, and her addition of a saw on top of it is rejected. The job moves, and her change brings the saw along. The job then leaves that space and returns. Her retry added a second saw, as a conflict.

**Cause.** The device notes a departure under the record's first identity. The retry names an alias, so the note seemed to be of a namesake.

**Fix.** The note is compared with a copy of the record that has the alias, if the device has one.

**Test.** "a retry adds no item twice if it names its job by an alias, and the job has been away since the change" in `js/client/test/moves.test.ts`.

**Cost.** For such a retry the SDK looks up the record in every space that it has.

**Review.** The test fails without the fix. With a real node, the saw was added once if the job stayed, made two round trips, or went by way of its first space. With a namesake in either space it was [added twice](retried-item-is-doubled-beside-a-namesake.md), as a conflict, which also happens without the fix and without an alias. No case lost the saw.
