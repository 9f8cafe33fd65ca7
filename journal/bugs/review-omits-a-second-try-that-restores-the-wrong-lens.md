# `migrate review` left out the edits of a version that had restored the wrong lens

**Found by** an independent test of the operator's tools.

**How it showed.** Version 2 was rolled back, and version 3 restored its field, with its lens. Once that was amended, no review listed version 3's writes.

**Cause.** Only a version's descendants were taken to have its lenses.

**Fix.** So is any version that shows a field of theirs, with its own descendants.

**Test.** `TestAReviewListsTheEditsOfAVersionThatRestoresTheLens` in `internal/edge/api/lifecycle_test.go`, which failed without the fix.

**Cost.** A version that has restored some other field of that one is reviewed too.
