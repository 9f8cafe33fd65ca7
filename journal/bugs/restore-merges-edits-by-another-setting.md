# A restore merges edits by another setting

**Found by** an independent test of backups and restores.

**How it showed.** Version 2 made a field a sum after the backup. Two old apps each added 2 to 10, which gave 14. They returned before version 2 was published again, and it read 12 with no conflict. Conversely, two agreeing figures from before version 2 could be added up.

**Cause.** A returning op did not say under which merge setting it was first decided.

**Fix.** Both clients store the catalog's revision with each verdict. When an edit returns, a figure that had counted as a difference is sent as an increment, and one that had replaced the value of a later sum is sent with no base.

The revision is the one that the device had when it heard the verdict, so it can be wrong if a version was published in between. Texts and sets are not pinned: by the code, their races become conflicts.

**Test.** `lab/bugs/moves-and-repeats.test.js` for both directions, and `TestAFigureReturnsAsItFirstCounted` for the Go client.

**Cost.** A number for each stored verdict. Edits that an SDK of 0.2 has stored return as before.
