# After an embed, a late record with no parent is in no list

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** An old app made a reading with no job, offline. The new version did not show it, and there was no conflict or rejection. The old version still showed it.

**Cause.** The new version shows readings only as the items of a job.

**Fix.** There is none yet.

**Test.** It is in [children-without-their-parents.test.js](../../lab/bugs/children-without-their-parents.test.js), and is expected to fail.

**Cost.** None so far.
