# After the upgrade from 0.1, a held HTTP edit was called applied, and was not

**Found by** the seeded check of the upgrade, which failed once in CI. Release 0.2 has the bug too.

**How it showed.** A held edit added 1,000 to a sum. Once the rules were mended, release 0.1 had 1,008 and the upgraded cluster had 8. The edit was listed as applied, and nobody was told. Twelve more runs of that seed passed, since a seed does not fix the timing. With six times the edits and three times the share of holds, 2 of 19 runs failed.

**Cause.** A program numbers its edits to each space from 1. A cell of release 0.1 has that number, but not its space, and the upgrade supposes the space in which the record now is. So after a move, a cell from edit 16 to one space had the key of edit 16 to another. An edit that is decided again is skipped if the record's history has its key. Only cells from racing writes are in that history, which is why it was rare.

**Fix.** For a program's edit, only an entry that is marked as a program's, or a ticket, shows that it has been applied. That is decided when the edit comes, so it also covers data that release 0.2 has upgraded. The search for a torn edit had the same mistake, by reasoning. Wrong guesses: an expiry of held edits, and a release that stalled past the check's wait. The first test passed without the fix, since racing sums leave no such cell.

**Test.** `lab/upgrade/release.test.mjs`, "is not taken for its program's edit of that number", fails without the fix. The data of one failed run gave 4,016 without it and 5,016 with it, as in release 0.1.

**Cost.** None.
