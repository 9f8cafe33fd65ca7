# A restored Go form of a job that had left wiped its array, or repeated its save

**Found by** an independent test of scopes, by a model.

**How it showed.** After a relaunch, a form's addition to an array replaced the whole array. A second save from one `Base` added its entry and its withdrawal
again.

**Cause.** With no record and no view of it, the client invented the items' hidden ids, and did not look for earlier saves.

**Fix.** Such a save fails as `record_missing`, as in the SDK, and the form keeps its work. Changes that need no guess still follow the record.

**Test.** `TestARestoredFormOfAJobThatHasLeftGuessesNothing` in `client/save_test.go`.

**Cost.** None.
