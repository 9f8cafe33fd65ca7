# After a restore, a device shows a lost addition in a sum that starts from another field

**How it showed.** In the promise check's run of restores, with seeds 8186 and 8187, devices that had downloaded the restored space showed 49 for a sum that the server then stored as 41. The field starts `from` another,
and had no value of its own in the backup. The device's pending addition had been made on top of one that the restore lost. The view is right once the edit has its verdict, and nothing stored is wrong.

**Cause.** The server puts an update before such a write, which gives the field its formula's value, so that the write [makes only its own change](restore-counts-twice.md). Neither the SDK nor the Go client did that
in its view, so each showed the whole value that was written.

**Fix.** Both now apply the same update before a pending write. The formula reads other records as the edit will find them: with the earlier pending edits, and without the later ones.

**Test.** "a pending addition to a sum that starts from another field shows as it will be stored" and the test after it, in `js/client/test/restores.test.ts`, and `TestAPendingAdditionToAStartedSumShowsAsItWillBeStored` in `client/restore_test.go`.

**Cost.** While such an edit is pending, the SDK works out its record again after each change to the space.

**Review.** A second reader saw the tests of both clients fail without the fix. The stored value of such a sum was right in the twelve cases of [this review](edit-during-download-after-restore.md). What devices show meanwhile was attacked only by the run of restores.
