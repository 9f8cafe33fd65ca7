# After a restore, an edit lands on a new job with the lost id, in two more cases

**Found by** an independent test of the fixes, and by reading the code.

**How it showed.** Bo closed a job, a restore lost it, and the office gave its number to another. His edit closed that one, and nobody was told. It took a backup with no edit at all, or a new job that a device had made.

**Cause.** [The check for namesakes](returning-edit-lands-on-a-job-that-took-the-id-first.md) passed the records of the lineage's first epoch, and such a backup brings no lineage. It also took two devices' creates for one record before the lost one had returned.

**Fix.** The check goes by the epoch in which the first version was published. A rebuild by `shapeshift dev` publishes anew, so its records still pass. Whoever has made the new record, the edit is held. It is applied if the lost create returns, or if it is retried.

**Test.** `lab/bugs/returning-edits.test.js`. `TestACreateThatIsMadeAfterARestoreStands` demanded that the edit land, and now demands that it wait. Story 50 of `lab/bugs/late-edits-to-records.test.js` rested on the bug, so its job now returns from a device.

**Cost.** If a device enters a lost HTTP record again under its id, colleagues' earlier edits to it must be retried.
