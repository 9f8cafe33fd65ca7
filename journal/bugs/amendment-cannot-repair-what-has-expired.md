# An amendment cannot repair a merge whose edit has left the history

**Found by** a review of the limits that the documents admitted.

**How it showed.** It was not played. A wrong lens merges a value, the edit expires, and the amendment leaves the value as it is.

**Cause.** A repair needs the edit's base and value.

**Fix.** None is possible while histories are bounded. Under a lens that multiplies by 100 in place of 1,000, one addition of 2 kilos and one of 200 grams leave the same cell of grams, and only the first must be repaired. What tells them apart is the history. To keep every merged edit for good would undo the retention, which bounds both the disk and the life of replaced values. `migrate impact` lists each such record.

**Test.** The list has tests of its own.

**Cost.** None.
