# After a restore, a chained conflict could be stored as its own predecessor

**How it showed.** In a review of [the fix for a lost change](lost-change-proves-an-item.md). We marked the last conflict of a chain as undone, and gave the device the same write at the same position again, as a lost edit that is sent again may be.
The stored row then named itself as the one before it. By reading, whatever next followed that chain would have looped until it ran out of memory, at every launch.

**Cause.** That fix let a conflict take the row of an equal one that had been undone. But a chained row holds only the cells that the record's last row lacks, and names that row.

**Fix.** A chained conflict gets a new row at the end of its sequence, and the undone one stays. The app is shown one of two equal conflicts, as before.

**Test.** "a chained conflict that a restore has undone does not follow itself …" in `js/client/test/chains.test.ts`.

**Cost.** None.

**Review.** We marked all of a chain's conflicts as undone, or one in every 2, 3, 7 or 50, and sent its 200 writes again, three times over. No row led back to itself, and the values that lost to a later write were those of a device that had no restore.
