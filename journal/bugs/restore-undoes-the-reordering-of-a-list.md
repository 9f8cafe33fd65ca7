# A restore undoes the reordering of a list

**Found by** an independent test of backups and restores.

**How it showed.** Ana adds a step, and Bo drags it to the top. If Bo reconnected first after a restore, his edit was applied, and the step was last again.

**Cause.** A position for a missing entry was skipped, even if the entry was only late.

**Fix.** An op that was applied before the restore is now rejected as `record_missing` and kept, like any other that returns before a colleague's create. Its retry makes the change. A position for an erased entry is still skipped.

**Test.** `TestAReorderingThatReturnsBeforeItsEntryIsNotDropped` in `model/resolve/turns_test.go`.

**Cost.** The rest of such an edit also waits for the retry.
