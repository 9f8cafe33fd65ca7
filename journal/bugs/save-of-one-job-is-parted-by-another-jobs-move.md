# A job's save was rejected because another had moved

**Found by** an independent test of the fixes.

**How it showed.** An old app removed an item with a hidden value from one job, and its next edit gave another job an item of that name. The first job had moved, and the whole edit was rejected as `parted`.

**Cause.** The first version of [the fix to cutting and pasting](item-cut-and-pasted-loses-its-photo.md) added an op on the first job.

**Fix.** An edit doubts only removals from the records to which it adds.

**Test.** There is none of its own. That op would also make the open bug in [copies-of-unknown-age.test.js](../../lab/bugs/copies-of-unknown-age.test.js) stop showing, which fails that test.

**Cost.** A paste in another record still loses hidden values in silence.
