# A value that was only sent back replaced what its version could not show

**How it showed.** A version 1 program read an inspection, and saved all of it with new notes. The status "escalated" became "in progress", and the street "Flat 2, 5 High St" was cut in two, with no conflict.
A new program likewise wrote back the null of an untranslated field, and wiped the old app's text. With a base, an unchanged pressure overwrote a colleague's.

**Cause.** Only the SDK left out a value that had not changed.

**Fix.** `Resolve` leaves out of an update each value that equals its base, and so does the lowering of an item. For a value with no base, the node reads the record first. It leaves the value out, or makes it a fill in a create,
if the version shows it already and to write it would change another version. It does not if an earlier edit of the proposal writes that field, if the record has moved away, or once the read has passed 32 MiB.

**Test.** `TestValuesThatAreSentBackAreNotWritten` in `internal/edge/api/forms_test.go`.

**Cost.** A request that writes a field which has a lens, with no base and without `onlyNew`, takes one more round trip within the cluster for each proposal. Once there are two versions, the node encodes each edit twice.

**Review.** The first reproductions pass. The fix had caused [an update of one field to be left out](lone-value-is-taken-as-sent-back.md), which is mended. Repeated requests got the same answer, and random whole saves with true bases lost nothing.
The race between the read and the commit was only reasoned about: a write that lands between them stays, as if it had come second. Amendments and imports were not run.
An edit that undoes a held or a refused one was tried in 28 ways. If it has no base and sets several fields, a value that showed already counted as sent back, and the held edit's then stood. [That is mended](whole-save-leaves-a-held-edit.md).
A second review ran amendments and an admin's reapply. A figure that a wrong lens had shown, and that was sent back, is now repaired by the amendment. [A save to a deleted record](value-is-sent-back-to-a-moved-record.md) still writes what it sends back.
