# A correction of a rejected figure subtracts in silence, if it is sent again after a restore

**How it showed.** In a review of [the fix for corrections](corrected-sum-goes-negative.md). A sum is 10. A device writes 500, which is rejected, and then 12. A restore loses both, and `resend()` sends the second again. The sum reads -478 with no conflict.
If the second write had put the sum back to 10, and so had been left out, the sum now reads -480.

**Cause.** Only the shard knew that the write was on top of a rejected addition, and the restore has lost its marks. The device keeps the edit as it was written, and sends it again without the edits that it followed.

**Fix.** None yet. One attempt had the SDK, as it keeps an applied edit, dispute each write of a number that is on top of a rejected write to the same field. Both stories then had their conflict.
But an ordinary addition on top of a rejected one had a conflict too, and the undo still made the sum -480. The device would need the shard's whole rule, or to keep the edit as it was logged. Neither has been built.

**Test.** `lab/bugs/resent-correction-is-silent.test.js` is expected to fail.

**Cost.** None.
