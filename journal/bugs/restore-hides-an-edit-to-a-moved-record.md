# The news of a restore takes a pending edit off a record that has moved

**How it showed.** In the promise check's run of restores, with seed 8806. A device had a pending addition to a job's list, and the job had moved. It showed the item in the new space, and had changed it there.
After the next restore, two reads 2 s apart showed the job without that item.

**Cause.** The old records stay on show until their download. But `unsee` in `copies.ts` drops each edit's `over`, which says where else it is shown, and `changeEpoch` forgets the arrivals, so nothing withholds the record.
It is thus shown without the edit until its space has been downloaded again, and for as long as the device is offline before that. `startOver` in the Go client does the same.

**Fix.** In both clients, what is withheld of a space's old records, or shown on top of them, now stays so until the download that replaces them.

**Test.** "the news of a restore leaves a pending edit on a job that has moved" in `js/client/test/moves.test.ts`, and `TestTheNewsOfARestoreLeavesAPendingEditOnARecordThatHasMoved` in `client/namesake_test.go`. The expected failure with a real restore no longer showed the bug, and has been removed.

**Cost.** A record that was withheld when the news came stays hidden until its space has been downloaded.

**Review.** Its tests fail with the fix undone. The removed test with a real restore was run again, and does not show the bug. We read what becomes of the kept notes when two spaces are downloaded in either order, or one is forgotten, and found no fault. No new case was run.
