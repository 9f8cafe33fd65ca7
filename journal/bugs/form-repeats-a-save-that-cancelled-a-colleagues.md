# A form repeated a save that had cancelled a colleague's change to a sum

**Found by** an independent test of the fix to [the memory of saves](../one-memory-of-saves.md), by a model. Release 0.4 does not have it.

**How it showed.** A form showed a stock of 10, and always saved from that first `shown`. A colleague added 2, and the form then took 2. Its next save took them again, and nothing was listed. Both clients did this.

**Cause.** The stock was back at 10, and the device had written it last. That was taken for an undo, although the last write was the form's own save.

**Fix.** A field counts as put back only if the device's last write is none of the saves in question.

**Test.** "a save that has brought a sum back to the shown figure is not repeated" in `lab/bugs/saves-that-did-not-stand.test.js`, and `TestOneFormsSaveCountsOnlyWhileItStands` in `client/save_test.go`.

**Cost.** None. If another screen of the same device happens to bring the sum back, that still cannot be told from an undo.
