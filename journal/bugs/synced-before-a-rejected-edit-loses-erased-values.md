# `synced()` resolved while a rejected edit still had erased values

**Found by** a failure of `lab/bugs/edit-during-an-erasure.test.js` in CI.

**How it showed.** An edit to two records was rejected as `record_erased`, and still had the erased record's value after `synced()`. The test failed in 5 of 96 runs on a busy machine.

**Cause.** A device asks which records are erased when it passes a barrier. The barrier travels beside the edits, so it could be passed before the verdict came.

**Fix.** A call that meets such a verdict asks for a second barrier. The Go client does not have the race, since `Sync` waits for each verdict before it sends its barrier. `TestSyncLeavesNoValueInAnEditThatIsRejectedAsErased` passed with no change to it.

**Test.** `js/client/test/erased-verdict.test.ts`, in which the barrier always comes first.

**Cost.** Two more round trips for such a call.
