# After a restore that lost nothing, a device shows a pending edit on a namesake in its own space

**How it showed.** In the promise check's runs of restores, with seeds 9006 and 9007. A device had a pending edit to a job which had moved away, and another had taken its id. The backup had both. After the restore the device showed the edit on the second job.
The server gave it to the first.

**Cause.** There are two. `unsee` in `copies.ts` drops the edit's `gone` and `identities` at the news of a restore, while the old records stay on show until their download.
After the download, `noteNamesakes` should put those back. But it takes any record that is newer than the last restore before the edit's own for that record, made again. So once a space has been restored, it spares no later namesake at the next restore.

**Fix.** None yet. An edit should be shown only on a record with the identity that it names.

**Test.** The last two tests in `lab/bugs/restore-misplaces-a-pending-edit.test.js` are expected to fail.

**Cost.** None.
