# An import refused a date that JavaScript had written

**Found by** an independent test of the fixes to imports, exports and reverts.

**How it showed.** `2027-07-28T00:00:00.000Z` was bad, and `2027-07-28T00:00:00Z` was not.

**Cause.** Only two spellings of midnight were cut off.

**Fix.** All spellings of midnight in UTC are.

**Test.** `TestATimeMeansTheSameHoweverItIsSpelled`, which failed without the fix.

**Cost.** None.
