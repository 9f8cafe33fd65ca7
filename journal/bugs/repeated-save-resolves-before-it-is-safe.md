# A second save of the same text resolved before the first was on the disk

**Found by** an independent test of devices.

**How it showed.** An input saved as the user typed, and Done saved the same text and awaited that. The call resolved at once, the app was killed, and the text was gone.

**Cause.** A write is compared with a view that includes unsaved edits. With no difference, it returned at once.

**Fix.** Such a write waits for the edits that are being saved, and fails with them. Its own verdict is still `applied`, since it is no edit. The Go client commits before it shows an edit, so it has no such moment.

**Test.** [repeated-save.test.ts](../../js/client/test/repeated-save.test.ts).

**Cost.** None.
