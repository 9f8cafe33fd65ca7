# A correction of a rejected figure subtracts in silence, if it is sent again after a restore

**How it showed.** In a review of [the fix for corrections](corrected-sum-goes-negative.md). A sum is 10. A device writes 500, which is rejected, and then 12. A restore loses both, and `resend()` sends the second again. The sum reads -478 with no conflict.
If the second write had put the sum back to 10, and so had been left out, the sum now reads -480.

**Cause.** Only the shard knew that the write was on top of a rejected addition, and the restore has lost its marks. The device keeps the edit as it was written, and sends it again without the edits that it followed.

**Fix.** A shard [no longer remembers the rejection](addition-is-taken-for-an-undo.md). It asks the rules about the figure that the write was made from, which the edit itself holds, so the answer is the same after a restore.
An earlier attempt had the SDK dispute each write on top of a rejected one, which gave ordinary additions a conflict too.

**Test.** "so is a correction to 12 that is sent again after a restore", and the same for 10, in `js/client/test/corrections.test.ts`.

**Cost.** A device that had the conflict before the restore then has it twice, and may keep either or both. The story was first played with no rule, and an edit that was rejected for another op. [That form is silent](correction-counts-as-a-difference.md), with or without a restore.

**Review.** Five more backlogs were sent again by the SDK after a real restore. A correction after an addition, before a subtraction, or after a colleague's addition in the restored cluster was a conflict each time. Two backlogs of plain additions beside a colleague's counted once, with no conflict.
Only a rule that caps the sum was tried. One that reads the sum in `before` is [known not to help after a restore](correction-counts-as-a-difference.md).
