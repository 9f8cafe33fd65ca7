# The console's check of every record did not count the records that a version hides

**Found by** an independent test of the operator's tools.

**How it showed.** It said that the version would not show "some records", where the command said 40.

**Cause.** The console added up every other count over the pages of a check, and took this one from the first.

**Fix.** It adds this one too.

**Test.** `js/console/test/console.test.ts`, on a check of two pages.

**Cost.** None.
