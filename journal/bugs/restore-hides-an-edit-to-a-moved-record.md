# The news of a restore takes a pending edit off a record that has moved

**How it showed.** In the promise check's run of restores, with seed 8806. A device had a pending addition to a job's list, and the job had moved. It showed the item in the new space, and had changed it there.
After the next restore, two reads 2 s apart showed the job without that item.

**Cause.** The old records stay on show until their download. But `unsee` in `copies.ts` drops each edit's `over`, which says where else it is shown, and `changeEpoch` forgets the arrivals, so nothing withholds the record.
It is thus shown without the edit until its space has been downloaded again, and for as long as the device is offline before that. `startOver` in the Go client does the same.

**Fix.** None yet. An edit should stay on the old records of another space for as long as those are on show.

**Test.** The second test in `lab/bugs/restore-misplaces-a-pending-edit.test.js` is expected to fail.

**Cost.** None.
