# A write to a sum in fractions reads an eighth less than was written, if another edit is pending

**How it showed.** In one of 5,000 random histories of a sum, somebody who had seen everything wrote 383.312 on top of a pending edit, and read 383.187.

**Cause.** The write is joined to an earlier addition. We think that a lens then truncates the two together otherwise than it did apart, as in [an earlier bug](truncated-sum-is-one-off.md), whose fix covers only a write to an int. We have not confirmed that.

**Fix.** None yet, and nothing has been tried.

**Test.** `TestAWriteInFractionsOnTopOfAPendingEditReadsAsWritten` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
