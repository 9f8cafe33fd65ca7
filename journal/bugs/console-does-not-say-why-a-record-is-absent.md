# The console did not say why it showed no record

**Found by** an independent test of the screens, in a browser.

**How it showed.** A record's page said "deleted or erased, or never existed". A search for a fax number, which only old versions show, said only "0 found".

**Cause.** The page dropped the node's reason. The search did not say that it reads one version.

**Fix.** The page gives the node's reason. The result of a search names its version, and says that another may show other fields. It still reads only the version that is chosen.

**Test.** `js/console/test/records.test.ts`, which failed without the fix.

**Cost.** None.
