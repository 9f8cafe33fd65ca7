# A restored SDK form wrote to the template that it had copied from

**Who found it.** An independent test of the clients and connectors, by a model.

**How it showed.** A form copied a template's checklist into its job, saved, and stored the saved values. After a relaunch, to tick a step ticked the template's, with no conflict, and to remove one deleted it there. Release 0.4 has this too.

**Cause.** The saved values keep the ids of the template's entries. A restored form's entry that is in another record was taken for one that a colleague had moved there. Within one launch the form was recognised, but each later save replaced the copies with new ones.

**Fix.** An entry that has never moved cannot have been in the form's record, so it stands for a copy. So does any other, if the list has an equal entry that the form does not name. The copy is then found as an entry that was added with no id is. It remembers the id under which the form has it, so later saves change it in place.
Go derives a copy's id from the original's. That was not taken over, since it would not find the copies that earlier releases have made.

**Test.** [copied-entries.test.ts](../../js/client/test/copied-entries.test.ts).

**Cost.** About 200 bytes of the SDK. If the original has itself been moved between records, or has left the device, and a colleague has also changed or removed the copy, a restored form still takes the original for its own.

**Review.** A model played 36 stories of an entry that a colleague had moved, on 0.4 and on this code. Six differed, by [one new bug](restored-sdk-form-takes-a-colleagues-entry-for-its-copy.md), which is mended. The test of a second copy fails without its fix. [A later fix](restored-sdk-form-misses-a-copy-that-has-changed.md) mends most of what was left.
