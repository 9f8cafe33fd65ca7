# To reassign a job deletes the rows of its visits that a deleted asset hides

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A visit had a job and an asset for parents, and a technician deleted the asset. The database then gave the job to another crew. The source deleted the visit's row, and listed nothing.

**The cause.** A move deletes a child that is hidden with the parent which stays. The source took every deleted child for one that the field had deleted.

**The fix** is in `mayBeRemoved` in `internal/ops/source/absence.go`. A deleted child with several parents loses its row only if the feed has brought the edit that deleted it. Otherwise the row stays, and is listed as `deleted`.

**The test** is `TestAMoveDeletesNoRowOfAChildThatItsOtherParentHides`.

**The cost.** If such a child was deleted while it was hidden, or the log was trimmed before the source read that, an operator must delete its row.

**Review.** A model that had not written this played the story while the source was stopped, so that the delete and the move came in one round. The row stayed, and was listed. It found that [a child whose parent was set to null](source-deletes-a-row-that-was-taken-off-its-parent.md) lost its row.
