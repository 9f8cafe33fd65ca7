# A device showed its own erased photo as an empty record

**How it showed.** A queued create lost its values to an erasure, and was then shown as a photo of the job "".

**Cause.** The op stayed in the overlays, and nothing was left to hide it with its parent.

**Fix.** An op on an erased record is still sent, but is in no overlay. That holds in the SDK and the Go client.

**Test.** "a pending create of a record that has been erased is not shown" in `js/client/test/consistency.test.ts`, and
`TestAPendingCreateOfAnErasedRecordIsNotShown` in `client/queue_test.go`.

**Cost.** None.

**Review.** If either client keeps the op in its overlay, its test sees the record.
