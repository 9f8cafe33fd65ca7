# A retried save counted again when its form saved

**Found by** an independent test of the SDK, by a model.

**How it showed.** A save was rejected for want of access, and retried. The form's next save took from the stock again, and added its visit again.

**Cause.** The save's memory was marked as failed for good, and its object then passed for one that had never been saved from, so the retry's note was not read.

**Fix.** A form has no past only if no save at all has been made from its object. See [the one memory of saves](../one-memory-of-saves.md).

**Test.** The story "a rejected save that has been retried is not repeated" in `lab/bugs/saves-that-did-not-stand.test.js`.

**Cost.** None.
