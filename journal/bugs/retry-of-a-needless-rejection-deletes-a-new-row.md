# A retry deleted a form's new row

**Found by** an independent test of the fixes.

**How it showed.** Three saves from one `shown` added a row, corrected it and removed another. Retrying the two rejections deleted the new row.

**Cause.** By reading, `pair` in `taken-back.ts` takes the new row for the removed one, since `9ed719b1`.

**Fix.** None was tried. That commit stays, since it ended several silent losses, and this story was wrong before it too.

**Test.** None.
