# A revert deleted a colleague's item with the script's new job

**Found by** an independent test of the revert command.

**How it showed.** A script made a job and moved an older item into it. The revert said that it had left the move alone, and deleted the job.

**Cause.** The replay of a field lets each half of an item's move stand, but `hasWork` counted the arrival as the script's own work.

**Fix.** An arrival stands there too, so the record stays and is listed as `in_use`.

**Test.** `TestStories` in `internal/ops/revert`, which failed without the fix.

**Cost.** A new record also stays if the item that moved into it was the script's own.
