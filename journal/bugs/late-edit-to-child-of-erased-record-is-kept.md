# A late edit to the new child of an erased record was kept, with its values

**How it showed.** Bo added a photo to a customer in her old space, and captioned it in her new one. She was erased. The second edit was rejected as `record_missing`, so the server and his device kept the caption.

**Cause.** The old space rejected the first edit by itself, and only it reserved the photo's id.

**Fix.** The first edit now follows its parent, as [any late edit does](erasure-drops-late-edit-to-namesake.md). Each space on the way reserves the id.

**Test.** `TestALateChildOfAnErasedRecordIsErasedWhereItsParentWent` in `internal/shard/space/erase_test.go`.

**Cost.** None.

**Review.** With no edit let past an erased record, the test fails. Nothing else was run against it.
