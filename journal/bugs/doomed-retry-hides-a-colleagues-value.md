# A retry that cannot reach its record is shown on it, and a colleague's value is then replaced in silence

**How it showed.** In a run of restores with seed 11551, as P12. Ana renamed a job that had moved north, and a restore lost that move. A colleague renamed the job, which then moved south.
The north rejected Ana's edit, and her app retried it. Her device showed the retry on the job in the south, over the colleague's name. She renamed it there, which replaced that name with no conflict.

**Cause.** [An earlier fix](resent-edit-is-hidden-after-a-move.md) shows an edit that is made again wherever its record is. But a space that has never had the record cannot forward the edit.

**Fix.** An edit from before a restore is not shown so if it names a record that had moved into its space, or had taken the id of another.

**Test.** "a retry stays off its job in another space if a restore may have lost the way there" in `js/client/test/moves.test.ts`. Its restore loses nothing, so it shows only that the edit stays hidden.

**Cost.** If the restore has kept that move, such an edit is again [hidden until it has been applied](retry-is-hidden-after-a-restore-and-two-moves.md), as it was before the earlier fix.

**Review.** This was a narrow review. The test fails without the fix. With a real node, the hidden retry showed once it had been applied, and one that was rejected again was kept. The store was only told of a restore, as in the test, so we did not replay the story in which the move is lost. One more run of restores with seed 11551 passed.
