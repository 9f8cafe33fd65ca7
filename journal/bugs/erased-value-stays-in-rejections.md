# Erased values stayed in the list of rejections

**How it showed.** After an erasure, a reader still got a value that the reason for an old rejection quoted, and the whole of an edit whose `ops` was an object.

**Cause.** An erasure redacted only the reasons of edits that were still kept, and looked for ids only in the items of arrays.

**Fix.** It now erases every reason that can quote a value and whose edit is not kept. It drops any object that names an erased id, in whatever case the key is written.

**Test.** `TestAnErasureLeavesNoValueInARejection` in `internal/shard/space/erase_test.go`.

**Cost.** The reasons of some rejections that had nothing to do with the record are erased too. Their codes stay.

**Review.** With the reasons of edits that are not kept left alone, the test fails. Nothing else was run against it.
