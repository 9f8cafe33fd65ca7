# A value that is sent back with no base is written, if its record has moved

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** A program saves a whole record with no base, to a space that the record has left. A street that its version cannot show is cut in two. With a base it stays.
So it is too if an earlier edit of the request writes that field, or once the read of a request's records has passed 32 MiB. And it is if the record is deleted when the save arrives, and is then restored by the same request, or by an admin who applies the save again.

**Cause.** With no base, [only the record can tell](value-that-is-sent-back-is-written.md) that a value is unchanged, and the node reads only the space to which the edit is sent. It compares only with a record that is live.

**Fix.** None yet. That read was built, and it leaves such a write as it is, since to guess could drop a real change.

**Test.** `TestAValueThatIsSentBackToAMovedRecordIsNotWritten` and `TestAValueThatIsSentBackToADeletedRecordIsNotWritten` in `internal/edge/api/known_test.go`, which are expected to fail.

**Cost.** None.
