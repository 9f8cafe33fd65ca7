# An edit from release 0.1 missed its author's own new record

**Found by** an independent test of the upgrade.

**How it showed.** Release 0.1 applied Ana's new visit to a job that had moved, but she did not hear so. After the upgrade her change to the visit was rejected, because its create "has not been applied".

**Cause.** The check looked for the create's key in the record's history, and a converted record has no entry for its birth.

**Fix.** For a record with no such entry, the check looks for the create's edit among the stamps of its cells.

**Test.** [lookalikes.test.mjs](../../lab/upgrade/lookalikes.test.mjs), on data that release 0.1 recorded.

**Cost.** None.
