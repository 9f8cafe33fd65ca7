# A save was dropped after its user had undone the last

**Found by** an independent test of the SDK, by a model.

**How it showed.** A form saved, undid that by saving the object that it had before, and saved again. The last save was called applied, and wrote nothing.

**Cause.** Saves were remembered by their `shown` object, beside their notes, and only a rejection ended that memory.

**Fix.** Only the notes say which saves count. A form that has saved its way back starts afresh. So does a field that is back at the form's value, unless a
colleague put it back. See [the one memory of saves](../one-memory-of-saves.md).

**Test.** The first two stories of `lab/bugs/saves-that-did-not-stand.test.js`, the rule `undone` of `lab/bugs/law-of-saves.test.js`, and
`TestOneFormsSaveCountsOnlyWhileItStands` in `client/save_test.go`.

**Cost.** None.
