# A removed space stayed in SQLite's journal

**How it showed.** After `signOut({ remove: true })`, 200 of 200 records could be read in `FILE-wal`.

**Cause.** Only an erasure had the storage overwrite old copies.

**Fix.** So does the removal of a space, for any reason. The Go client likewise compacts its file when it leaves a space.

**Test.** "a space that is removed leaves the journal too" in `js/client/test/erasure.test.ts`.

**Cost.** To leave or lose a space rewrites the device's file.

**Review.** If the SDK does not note the removal as an erasure, the test finds the value in the file. The Go client's part was only read.
