# After a restore, a crew's work was rejected if it returned before the move that had brought its job

**Who found it.** An independent test of a day's work beside PostgreSQL, by a model.

**How it showed.** Bo may write only to his crew's space. His tablet was back before the source had repeated the job's move, and his edit was rejected for good as `forbidden`. His next minute then replaced the ERP's figure.

**Cause.** The space that had the job turned the edit away, and no `forbidden` edit was held.

**Fix.** The edit is held in the space to which it was sent, until the record arrives there. It is never held where the record is, since that space would release it with no check of the token. Nor is it held if the record has left the edit's space, since a claim to be from before a restore would then undo a cut-off.

**Test.** `TestWorkInASpaceThatItsJobHasYetToReachIsHeld` in `internal/ops/backup`.

**Cost.** In a restored cluster, late edits that are cut off from their records are carried one by one.
