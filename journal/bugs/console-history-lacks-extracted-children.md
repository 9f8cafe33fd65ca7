# An inspection's history lost its photos once they had their own collection

**Found by** an independent test of the screens, in a browser.

**How it showed.** The console showed the photos in the history at version 1, and not at version 5.

**Cause.** A history covered only the lists that the reader's version shows within the record.

**Fix.** With `children=true` it covers the record's other children too, and the console asks for that. The default is unchanged, since programs rely on it.

**Test.** `js/console/test/records.test.ts`, which failed without the fix.

**Cost.** The console's history reads every child of the record. We expect a node of 0.2 to ignore the parameter.
