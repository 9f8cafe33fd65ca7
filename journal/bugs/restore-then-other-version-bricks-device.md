# After a restore, an app crashed at every launch

**How it showed.** A restore lost version 2, and a different version 2 was published. The new app read old text as a timestamp,
and died in the indexer.

**Cause.** A restore clears the device's catalog, which was all that marked the old cells as another version's. Nothing caught the
indexer's error, and `open` waited for it.

**Fix.** Each space remembers the fingerprints of the versions that wrote its records, until it is downloaded again. Cells of a
version that has since been replaced are not read, in the SDK or the Go client. An error in the indexer goes to `onError`.

**Test.** "after a restore, the cells of a lost version are not read as those of its successor" in `js/client/test/consistency.test.ts`.

**Cost.** Format: a new bucket in the store.

**Review.** If the SDK ignores the former fingerprints, the test fails on reading a lost version's cell.
