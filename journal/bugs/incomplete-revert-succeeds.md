# A revert that left the script's damage on show exited with 0

**Found by** a reading of the guide to reverts.

**How it showed.** An array, a text or a split value that somebody had since written kept the script's change, and so did a record with no history. A script that ran the command saw success.

**Cause.** Only three of the twelve reasons failed the command.

**Fix.** It fails unless nothing of the script's work shows: a plain value has been replaced, or the record stays deleted.

**Test.** `TestASummaryCountsWhatMayStillShowOfTheScriptsWork` in `internal/ops/revert`.

**Cost.** A program that runs the command now sees it fail in those cases.
