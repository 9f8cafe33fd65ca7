# An edit to a new record that was held steady changed another that had left

**How it showed.** In the review of [an earlier fix](edit-to-withheld-record-reaches-a-namesake.md). Under `steady()`, Ana created a job and changed it before the server had it. Job `y` then moved away, and a new one took its id.
One edit to her job and the new `y` changed the `y` that had left, and nobody was told.

**Cause.** The SDK took a held record to have left if its place of birth had changed, and that of a new record changes when it is logged. To spare such an edit a refusal, it gave it the old cursor.

**Fix.** A held record that was new is the same one if it has not arrived from elsewhere, and has a write of the device's. Otherwise it is treated as any other that may have left.

**Test.** "an edit to a new job that is held steady reaches the namesake of another on the screen" in `js/client/test/moves.test.ts`.

**Cost.** If colleagues have replaced all of the device's writes to that job while it is held, one edit to it and to a newer record is refused before it is saved.

**Review.** Its test fails if the new record is always taken to have left. We let the new record itself move away. Its edits followed it while its id was free, but [went to a namesake](new-steady-record-is-taken-for-its-namesake.md) that another tab had written to. That is fixed.
