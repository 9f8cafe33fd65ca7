# A refused offline edit was applied after a restore, once a later value hid its own

**Who found it.** The check of ordinary use, with seed 91002, soon after [pending edits came to be held](offline-work-is-refused-before-its-assignment-returns.md). No release has it.

**How it showed.** Bo had closed a job with no permit, offline. After a restore a rule held his edit. A colleague then set the status, and the rest of his edit was applied.

**Cause.** On its release his write gave way to the later one, so the rule saw no closing.

**Fix.** Such an edit is also judged with its writes that have given way.

**Test.** `TestRefusedOfflineWorkDoesNotPassBecauseALaterValueHidesIt` in `internal/ops/backup`.

**Cost.** None.
