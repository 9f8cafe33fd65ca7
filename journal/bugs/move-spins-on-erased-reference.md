# A move got 503 for ever if a dangling reference named an erased id

**How it showed.** A note referred to a folder that its space had erased. Each request to move it proposed without pause until it timed out.

**Cause.** The read before the move said that the note had no parent. Apply took an erased id for one.

**Fix.** For both, a parent is a record that the space has.

**Test.** `TestAReferenceToAnErasedIDIsNoParent` in `internal/shard/space/links_test.go`.

**Cost.** None.

**Review.** With an erased id taken for a parent, the test fails. Nothing else was run against it.
