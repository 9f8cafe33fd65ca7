# Rules judged by a value from before they were published

**How it showed.** An inspection was given to Bo just before the first rules arrived. The rules then let its old owner change it, and refused Bo.

**Cause.** A replica takes up a catalog before it commits the edits that came with it. The pass that prepares excerpts could read in between.

**Fix.** The pass reads nothing until the catalog's own row is committed.

**Test.** `TestNoExcerptIsPreparedFromBeforeItsCatalog` in `internal/shard/space/rules_test.go`.

**Cost.** None.

**Review.** Without the wait for the catalog's row, the test fails. Nothing else was run against it.
