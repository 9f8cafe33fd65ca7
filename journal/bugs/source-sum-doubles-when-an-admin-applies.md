# A sum doubled if an admin applied the source's rejected edit

**Found by** a check, by a model, of what the project's own documents admitted.

**How it showed.** The database added 5 to 10, a rule refused it, an admin applied it, and the source's retry made it 20.

**The cause.** Nothing tied the retry to the first edit.

**The fix.** The source keeps refused edits. When the feed brings one, it corrects what the shadow says the record has, so the next edit is the true difference. Asking for the old verdict before each retry was rejected, since it leaves a race. This way an admin who comes second is compensated for.

**The test** is `TestARefusedEditThatAnAdminAppliesCountsOnce`.

**The cost.** One stored row for each refusal, for a year. If the admin comes second, the sum is too high until the next round. An edit that was sent again after a restore is not covered.
