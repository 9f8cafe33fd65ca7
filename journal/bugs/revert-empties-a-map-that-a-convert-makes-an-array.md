# A revert emptied a map that a later version shows as an array

**Found by** an independent test of the operator's tools.

**How it showed.** Six passes each removed entries, and the command blamed a script that kept writing.

**Cause.** The former items were written under hidden ids which the map had not kept. The guard against that wanted items on both sides of the lens.

**Fix.** The form that has no ids is written.

**Test.** `TestAMapThatBecomesAnArrayLosesNoEntry` in `internal/ops/revert`. It failed without the fix.

**Cost.** None.
