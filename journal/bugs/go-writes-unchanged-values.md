# The Go client wrote the values that an app only sent back

**How it showed.** An old app saved a record that it had read, with new notes and no `Base`. A status of `escalated` became `in_progress`, and a street with a comma was cut anew. A new app wiped a text that it read as null. No conflict was listed.

**Cause.** Every value in `Set` was written, [as over HTTP](value-that-is-sent-back-is-written.md).

**Fix.** A value that equals what the device shows is left out if it comes among other fields or from a form, or if to write it would change what another version shows. As in the SDK, it stays if it repeats a pending write, or is the zero of a required field that has no value. A create of a live record keeps it as a fill.

**Test.** `TestAValueThatIsOnlySentBackIsNotWritten` in `client/forms_test.go`.

**Cost.** An edit reads the records that it changes once more. An update that changes nothing is still sent, with no values, so that it has a verdict.

**Review.** Go and the SDK were given the same intended writes: a value, a part of a split and a sum that are set back, in one edit, in two, and after a rejected one; a write after a delete and a restore; and a repeat of a pending write. Those ended alike.
[A delete of a part](delete-of-a-part-leaves-values.md) and [a null before the first download](go-drops-a-null-before-its-download.md) were left out wrongly, and are fixed.
Both clients leave out a value among others that repeats a pending write which another version made through a lens. If that edit is rejected, the value is kept only there. [That is still open](repeat-of-another-versions-write-is-left-out.md).
