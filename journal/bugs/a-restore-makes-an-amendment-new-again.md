# A restore makes an amendment new again

**Who found it.** An independent test of the fix to offline writes on replaced entities, by a model. Release 0.4 does not have it.

**How it showed.** An amendment had once split an entity. Long afterwards, a tablet had a pending edit to that entity when the cluster was restored. The whole edit was rejected as `record_missing`. So was the keeping of a conflict's winner on such an entity, which writes nothing.

**The cause.** `RevisionAt` knows nothing of a cursor from another epoch, so the op counted as older than every amendment.

**The fix.** `RevisionBeforeRestore` takes the last entry of the cursor's own epoch that the log still has, up to its position. Its reader had read that, so it had at least that catalog. The keeping of a winner is not checked.

**The tests** are "a restore does not make an amendment new again" and "the winner of a conflict can be kept" in `lab/bugs/amendments.test.js`. The first also wants an edit from before the amendment to be rejected still.

**The cost** is a binary search of the log for each such cursor in a push, in a catalog with an amendment. If the backup has no edit from after the amendment, the op is still rejected.
