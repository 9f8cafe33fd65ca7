# A refused edit took effect once the child that broke the rule had gone

**Found by** a model, from a reading of [the earlier fixes](refused-edit-is-released-by-new-work.md). No release has it.

**How it showed.** A job was closed offline while a photo lacked the caption that a rule demands. After a restore the edit was refused and held. The photo was then erased, or given to a job that moved away, and the next device's return closed the job.

**Cause.** Such an edit is refused for good if a record that the rules read has had new work. A child that has gone is not read.

**Fix.** The leader notes whose children the rules have tested. If the edit would then pass, it reads the log since the hold for one of those that has been erased, has left the space, or has been given away by new work.

**Option not taken.** To store with the hold what the rules had read would be exact, but needs a new format for kept edits.

**Test.** `TestRefusedOfflineWorkIsNotReleasedByNewWorkOnAChild` in `internal/ops/backup`.

**Cost.** One reading of the log for each such edit that is about to pass, and only under a rule that reads a child's parent. The erasure of any child in that table counts, as does a child that a returning edit takes to another space. The edit then needs a retry, as in release 0.4. A departure that has been trimmed from the log is not seen.
