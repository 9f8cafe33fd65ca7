# Queries were wrong if a lens changed between `gen` and `publish`

**How it showed.** A query for `done: false` returned 2,000 records, of which 1,000 were done.

**Cause.** An index was named by the version's fingerprint, which leaves out the functions.

**Fix.** Its name also has a hash of the lenses and formulas that the reader uses. The Go client has no index.

**Test.** "an index is not kept when the lens that is published is not the one that was bundled" in
`js/client/test/consistency.test.ts`.

**Cost.** Indexes that older SDKs saved are built again, once.

**Review.** Without the hash of the lenses in the index's name, the test finds the stale record.
