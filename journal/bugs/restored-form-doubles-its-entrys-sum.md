# A restored form counted its new entry's sum twice

**Found by** an independent test of the fixes. The fix for [an entry that a restored form doubled](restored-form-doubles-an-entry-with-its-own-id.md) had caused it.

**How it showed.** A form added an entry with its own id and a figure that merges as a sum. After a relaunch the same form was saved again, and the figure counted twice.

**Cause.** The second save updated the entry, and claimed to have seen none of its values. The whole figure was therefore taken as an addition.

**Fix.** The sum is compared with its present figure. The save fails as `invalid` if that has changed since the entry was made and is not the form's. That is commit `c7e0e0cf`.

**Test.** [forms-that-save-again.test.js](../../lab/bugs/forms-that-save-again.test.js).

**Cost.** Such a save is refused, and must be made again from a new copy.
