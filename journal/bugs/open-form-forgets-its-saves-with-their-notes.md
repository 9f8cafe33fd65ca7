# An open form forgot its saves when their notes went

**Found by** an independent test of the fix to [the memory of saves](../one-memory-of-saves.md), by a model. The SDK of release 0.4 does not have it.

**How it showed.** A form added a visit, and a colleague removed it. Some other record was erased. The form then saved a title from its first `shown`, and the visit came back with nothing listed. A sum and a status were repeated in the same way.

**Cause.** Only the stored notes said which saves count. Any erasure blanks them all, and they go with the history when that is trimmed. The record was as it had been shown, so nothing else told of the save.

**Fix.** A form's object keeps the notes of its own saves, with the key of each edit and whether that was applied. They stand in for the notes that have gone. An edit that the device still keeps says what has become of it, as before, so an undo or a retry is still heard of. Nothing more is stored, and the app has those values anyway.

**Test.** The three stories of an open form in `lab/bugs/saves-that-did-not-stand.test.js`.

**Cost.** The SDK grew by about 0.3 KB gzipped, and its size guard rose by 400 bytes. The Go client had [a fix of its own](open-go-form-brings-back-an-item-after-an-erasure.md).
