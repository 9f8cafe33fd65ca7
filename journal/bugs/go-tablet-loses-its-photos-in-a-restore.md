# Go and Kotlin tablets lost their photos in a restore

**Found by** an independent test of a user's day, by a model.

**How it showed.** After a restore from a backup, an edit came back from its tablet, but its photo was `not_arrived` for good, although the tablet still held
it.

**Cause.** `startOver` queued the edits again, and no uploads.

**Fix.** It now offers each file that the device holds and that one of those edits names. The SDK marks the copies that it has uploaded instead. We went by the
edits because stores of release 0.4 have no such mark, and because the files of a cluster that is left for another then stay out of the new one.

**Test.** `TestAfterARestoreADeviceOffersItsFilesAgain` in `client/uploads_test.go`.

**Cost.** One small exchange for each such file, after a restore.
