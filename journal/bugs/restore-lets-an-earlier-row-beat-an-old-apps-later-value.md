# After a restore, an earlier row beats an old app's later value

**Found by** an independent test of backups.

**How it showed.** Two fields had become rows, through a `convert`. Ana added a row with York, and Bo saw that on version 1 and wrote Hull. After a restore he reconnected first. The field was York, with no conflict.

**Cause.** His write had computed all the rows afresh, and so replaced hers. When it returned first there was no such row, and nothing kept hers out afterwards.

**Fix.** If a returning write to items changes a value beyond a `convert` that a later author had written who had seen it, that value is written again. If others have changed the items since, its author gets a conflict instead. We first looked for his claim on the field, but a write that is merged item by item leaves none, so the record's history is read.

**Test.** `lab/bugs/order-of-return.test.js`.

**Cost.** A returning write to such items reads its record's history. If the field had no row in the backup, Hull still does not come back by itself.
