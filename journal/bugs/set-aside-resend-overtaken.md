# An edit that had been set aside was rejected as `overtaken`

**How it showed.** A later edit of its launch had gone first, and `resend()` then failed, with no restore anywhere.

**Cause.** The edit kept its number, which the server had skipped.

**Fix.** That verdict proves that the edit was never applied. So the device gives it the next launch's number instead, and sends
it again. Every copy of the device chooses the same number.

**Test.** "an edit that was set aside is applied although a later one of its launch has gone" in
`js/client/test/operations.test.ts`, and `TestAResentEditWhoseNumberWasSkippedGetsAnother` in `client/queue_test.go`.

**Cost.** None.

**Review.** Edits were made before and after a resent one, and two were resent in the opposite order. All three cases failed. See [resent-edit-falls-behind](resent-edit-falls-behind.md).
