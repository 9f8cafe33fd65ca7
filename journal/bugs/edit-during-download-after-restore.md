# An edit that is made just after the news of a restore takes in a lost addition

**How it showed.** In the promise check's run of restores, with seed 8171 on five nodes, a sum ended as 51 where its additions came to 44. This is what the fix to [an addition that counts twice](restore-counts-twice.md) leaves.
A device had heard of the restore, but had not yet downloaded the space again, so it still showed a lost addition. Its user added to that. The field had no value in the backup, so the write was stored whole, and the lost addition counted twice when it was sent again.
In the same interval, devices with pending edits to a converted array were seen to hide their colleagues' items until the download. That has no test yet.

**Cause.** The device marks the updates that are pending when it hears of the restore, and not those that are made later on the same records.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/edit-during-download-after-restore.test.js`, which is expected to fail.

**Cost.** None.
