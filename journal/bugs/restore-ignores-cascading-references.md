# "Apply again" did not restore a record whose delete had cascaded

**How it showed.** A visit's note was rejected because its site's customer was deleted. To apply it again with `restore` got 422, whether or not the customer had moved.

**Cause.** Both spaces looked only at the parents of lists' items.

**Fix.** For an op that writes, both follow the references that cascade too, as the edit leaves them.

**Test.** `TestASecondTryRestoresTheRecordsToWhichReferencesCascade` in `internal/edge/api/move_test.go`.

**Cost.** None.

**Review.** With either space following only parents, the test fails. Nothing else was run against it.
