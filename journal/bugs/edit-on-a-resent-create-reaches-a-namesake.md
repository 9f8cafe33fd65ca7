# An edit on top of a create that is sent again ends on a namesake

**How it showed.** In `make promises-restores-3 SEED=9901`, as D49 for four edits in the final state. That record was not kept. We ran the seed twice more on the code of that time, with a trace of each device's queue. One run passed, and in the other three edits ended on namesakes.

**Cause.** All three were the second form of [an earlier bug](restore-merges-two-namesakes.md). A restore had lost a job, another job had been made with its id, and the device sent the first job's create again. It showed that create on top of the other job, so the two looked like one, with the values of the create.
An edit that was made then named the job underneath. The server rejected the create as `id_taken`, and gave the edit to that job.

**Fix.** Commit 9232302a, which that code lacked, has such an edit name the pending create, so that both are rejected and kept. With it, the seed passed. A run with seed 9966 had the same story, and its trace shows the edit naming the create.

That run also showed that the device still laid one job over the other until the verdict, for up to nine seconds. The checker excuses that, since the create is bound to be rejected, but it is a wrong answer.
So neither client now shows a create from before a restore on another record, if either of the two says that it has taken the id of one that left. The app sees the job that will stand, and its edits go there.

**Test.** For the edit, "an edit names the pending create from before a restore that it is on top of" in `js/client/test/restores.test.ts`. For what is shown, "a create from before a restore does not show on another job" there, and `TestACreateFromBeforeARestoreDoesNotShowOnAnotherRecordIfEitherIsASuccessor` in `client/restore_test.go`.

**Cost.** The server merges such a create if the other record was not itself made by a create that was sent after a restore. The device cannot tell that, so it then hides the create until it has been applied, and lists it as pending.

**Review.** The tests of what is shown fail with that rule undone, in both clients. We compared the rule with the server's, by reading, for each pair of marks. The cost above breaks P6, so it is now [a known issue](resent-create-is-hidden-on-a-successor.md).
In 16 runs of restores no stored edit was on a namesake.
