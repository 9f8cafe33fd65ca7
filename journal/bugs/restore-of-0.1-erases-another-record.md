# A restore of release 0.1 erased another record

**Found by** an independent test of restores.

**How it showed.** Ana's job moved away after Monday's backup, and Bo's new job with the same id was erased. Restoring Monday's backup erased Ana's job, and succeeded.

**Cause.** Release 0.1 freed the id of a record that left. So one address meant Ana's job on Monday, and Bo's on Tuesday.

**Fix.** The list of erasures says which record the erased one `succeeds`. A cluster that still has that one at the address spares it.

**Test.** [lookalikes.test.mjs](../../lab/upgrade/lookalikes.test.mjs), on data that release 0.1 recorded.

**Cost.** Bo's id is not reserved in the restored cluster, since Ana's job has it. A list that release 0.2 wrote lacks the new member.
