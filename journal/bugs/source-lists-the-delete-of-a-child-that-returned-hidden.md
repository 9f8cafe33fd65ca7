# After a restore, the source listed the delete of a child that had returned hidden

**Found by** a full run of CI, and traced by a model. It was never released.

**How it showed.** `TestARowThatIsDeletedWhileItsCreateWaitsStopsNoOther` failed. A part's create waited for a lost job, which returned deleted, and the office had deleted the part meanwhile. The part stayed listed as `to_cluster`, and its delete was sent again for as long as the job had a row.

**Wrong guesses.** The machine was crowded, so we suspected a race in the test, and then [the fix for hidden records](source-inserts-a-deleted-child-with-its-parent.md). But 10 of 10 copies failed, and so did one that ran alone.

**The cause.** [An edit with `former` is now applied](resent-delete-is-rejected-before-an-undelete.md) although its record is hidden. So the create, which used to be refused and dropped, made a hidden part. The cluster refuses to delete a hidden record. The source had two rules for that: the delete was owed if the parent had no row, and was [held and listed](source-deleted-row-comes-back.md) if it had one.

**The fix** leaves one rule, in `isAlreadyGone`. The delete of any record that is hidden with a parent is owed, and is sent once the record shows.

**Options not taken.** To refuse or drop the create would leave the returning edits of devices to that part held for good. To have the test expect the line would keep one that asks nothing of an operator, and a rejected edit for each retry.

**The tests.** The one that failed keeps its checks, and now also restores the job. Its create is no longer refused, so `TestARowThatIsDeletedWhileItsRefusedCreateWaitsStopsNoOther` guards [its first bug](source-sends-an-edit-to-no-space.md). `TestTheDeleteOfAHiddenChildIsOwedThoughItsParentHasARow` has no restore of the cluster.

**The cost.** Such a delete is no longer listed, although its parent still is. A row that is inserted again while its record is hidden is listed until the parent is restored.

**Review.** Another model played eight stories of a hidden child whose row is deleted, with and without write-back, a kill of the source, a restore of the job while that was down, and `--copy-again`. Seven ended rightly every time, with a conflict for any work on the child. [A row that is inserted and deleted again comes back](row-that-is-deleted-twice-while-hidden-comes-back.md), which it did not just before this fix.
