# After any erasure, an open Go form can bring back an item that a colleague has removed

**Who found it.** An independent test of the fixes to the clients, by a model.

**How it showed.** A form is open, and some record is erased. The form saves again from its first record. An item that a colleague has removed comes back, and nobody is told. Kotlin and Swift use the same client, and release 0.4 has the bug too.

**Cause.** A form's earlier saves are known from notes of digests. Any erasure blanks all stored notes, since a short value could be guessed from a digest, and it also took all that the launch remembered.

**Fix.** The launch keeps its own saves' notes in memory, unless the form's record is the erased one. It keeps their values unless the record that they left had something erased. A form that still has such a value is then known by its digest.
A note counts only if every later one of its record is known. Our first version also put back the note of a rejected save. Its retry, whose note stays blank, was then taken for a change that had yet to be made, and a sum counted twice. So a form that had a rejected or held save at the erasure is judged as before.

**Test.** [erased_forms_test.go](../../client/erased_forms_test.go).

**Cost.** A space's last 256 saves each keep a view of their record. A form that is restored after a relaunch and an erasure is still judged without its notes, as in the SDK.

**Review.** An independent test, by a model, played 40 random stories of a form that saves from its first record, each with and without erasures of other records. Nine ended otherwise with them under release 0.4, and one does now. That is the form with a rejected save, which [a later fix](form-forgets-its-saves-after-a-rejected-one.md) mends.
