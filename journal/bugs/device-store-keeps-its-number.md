# An older client took a newer store for a damaged one

**How it showed.** The Go client's store gained a reserve and dismissed conflicts, and an older client refused it as malformed. An older
SDK would have opened a store whose cells have flags that it does not know.

**Cause.** Neither format's number had been raised.

**Fix.** The SDK's format is 4 and the Go client's 3. Each still reads the two before, and renumbers them.

**Test.** `TestStorageOfAnotherFormat` in `client/storage_test.go`, and "a store of format … is read and renumbered" in
`js/client/test/storage/damage.test.ts`.

**Cost.** An app cannot go back to an older client once the new one has opened its store.

**Review.** The SDK of commit 343d60c made a SQLite store with two pending edits. This one opened it and showed both, the older one then refused it with `upgrade_required`, and this one then synced both edits. The Go client's check was only read. Nothing was found.
