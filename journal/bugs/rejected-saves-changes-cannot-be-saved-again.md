# The changes of a rejected save could never be saved again

**Found by** an independent test of the SDK, by a model.

**How it showed.** Of two saves from one `shown`, a rule rejected the first. Every later save was called applied, and left out what only the first had written.

**Cause.** The second save was remembered with all of its values, although it had written only its difference from the first.

**Fix.** Once a save that changed a field has had no effect, the others count for that field only as far as the record has their change. See [the one memory of
saves](../one-memory-of-saves.md).

**Test.** The story "what only a rejected save had written can be saved again" in `lab/bugs/saves-that-did-not-stand.test.js`, and
`TestOneFormsSaveCountsOnlyWhileItStands`.

**Cost.** None.
