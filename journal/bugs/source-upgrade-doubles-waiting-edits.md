# An upgraded source doubled the edits that were waiting after a restore

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** Release 0.4 had deferred an addition of 100. After the upgrade the sum had 200. No release had this bug.

**The cause.** Parts had gained the values that they replace, and held values a new meaning, with no change of format.

**The fix.** The store has format 2. Its upgrade takes each part's base from the journal, and the row's values at the restore from its line.

**The tests** are `TestThePreviousReleasesWaitingEditsCountOnce` and `TestThePreviousReleasesSourceGoesOn`.

**The cost.** The upgrade reads the journal once. Release 0.4 refuses the upgraded schema.
