# An edit that is made just after the news of a restore takes in a lost addition

**How it showed.** In the promise check's run of restores, with seed 8171 on five nodes, a sum ended as 51 where its additions came to 44. This is what the fix to [an addition that counts twice](restore-counts-twice.md) leaves.
A device had heard of the restore, but had not yet downloaded the space again, so it still showed a lost addition. Its user added to that. The field had no value in the backup, so the write was stored whole, and the lost addition counted twice when it was sent again.
The SDK did the same with an edit that was made while the news was being saved, with a form that had been opened before the restore, and with a record that `steady()` held on show.

**Cause.** The device marked the updates that were pending when it heard of the restore, and not those that were made later from the same values.

**Fix.** The SDK and the Go client mark every update to a space whose records are from before a restore. The SDK also marks an edit that is saved after a restore of which it knew nothing, and a form that showed a value
for which no write accounts, on a device that has been through a restore. The news and the download each let go of the records that are held steady.

**Test.** The first four tests in `js/client/test/restores.test.ts`, and `TestAnAdditionBetweenTheNewsOfARestoreAndTheDownloadCountsAlone` in `client/restore_test.go`.

**Cost.** Two bytes for each such op, and the bases of its arrays and maps are sent. A record that is held steady may change on the screen at a restore.

**Review.** A second reader saw the tests fail without the marking of updates, of forms and of unsaved edits. With a real node, they then made a pending edit, a form and a resent edit on top of lost writes to a sum, a started sum, a text and a set, with one restore or two, and with or without a launch of an older version in between. All twelve gave the right values. An array with no rule is written whole, with a conflict.
