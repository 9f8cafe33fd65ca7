# An old app's new reading never reached its job, which had moved

**Found by** an independent test of histories under faults.

**How it showed.** Version 2 embeds readings. Ana added one offline on version 1, and the job moved. Her edit was applied in the old space, with no conflict. An HTTP writer had the same result, and a later erasure of the job missed the reading.

**Cause.** By reading, `parentOf` looked for a parent only among the links of the edit's own version.

**Fix.** [An edit follows the links of every version in use](old-apps-new-child-stays-behind-a-move.md).

**Test.** The stories of an old app's new children in `lab/bugs/children-across-versions.test.js`.
