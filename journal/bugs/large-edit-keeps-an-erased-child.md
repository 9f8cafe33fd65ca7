# A very large rejected edit kept the values of an erased child

**How it showed.** One push created a child of an erased record, and then changed that child in an edit with over 8,192 ops. The server kept the change.

**Cause.** So large an edit is searched by a read before any of its run is applied, and the child is erased only by applying the run.

**Fix.** The read is given the run's other edits too, and finds the children that they erase.

**Test.** `TestALargeDraftLosesTheChildThatAnEarlierEditGaveAnErasedRecord` in `internal/shard/space/erase_search_test.go`.

**Cost.** None.

**Review.** With the run's other edits ignored, the test fails. Nothing else was run against it.
