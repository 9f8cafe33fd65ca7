# A download fills the disk, and its space cannot be left

**Symptom.** On SQLite, once a download had filled the disk, `leave` failed with "database or disk is full", and so did each later save. In some runs a verdict could not be stored either.

**Cause.** What is deleted is overwritten, which takes as much room in the journal as the rows have. The records were only marked, but the heads of all the chunks were deleted in that one commit, and the marked rows in one more. Neither fitted the 1.3 MB that is left for the journal.

**Fix.** A commit that finds the disk full is tried again with its heads only marked too, and its marks may use a fifth of the spare room. Marked rows that do not fit the journal together are overwritten four at a time.
An encrypted store's heads have no names by which to tell them, so there the commit can still be too large.

**Test.** [`full-disk.test.ts`](../../js/client/test/storage/full-disk.test.ts), on a real file system of 16 MB.

**What is left.** [A script](../../lab/open/admitted/encrypted-store-cannot-leave-the-space-that-filled-its-disk.mjs) shows the encrypted case, with records of 200 bytes on a disk of 48 MB. It did not show on 16 MB, or with records of 4 KB on 64 MB. No fix was tried.
