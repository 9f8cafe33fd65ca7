# A save failed if it listed two edits for a job that had left

**Found by** a model, by playing random twins of a form after [the change to the memory of saves](../one-memory-of-saves.md), which lists more.

**How it showed.** A second save from one `shown` failed as `record_missing` once its job had moved away, where its offline twin succeeded.

**Cause.** A listed edit is made on show and then discarded, and that also discarded what stood in for the record.

**Fix.** Whatever was pinned before such a trial is pinned again after it.

**Test.** "a form whose job has left can have several edits listed by one save" in `lab/bugs/saves-that-did-not-stand.test.js`.

**Cost.** None.
