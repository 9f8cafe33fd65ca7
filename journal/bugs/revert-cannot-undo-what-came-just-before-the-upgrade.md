# A revert could not undo edits that were made just before the upgrade from 0.1

**Found by** an independent test of upgrades and restores.

**How it showed.** The edits were seconds old, and the command listed every record as `no_history`.

**Cause.** A revert reads each record's own history, and a converted record has none.

**Fix.** For such a record it reads the space's converted log instead, if that has the record's create or arrival, and leads to its present values. An array's item that had gone by the upgrade comes back as a new item. To send it under its old hidden id made it a stray, in every pass.

**Test.** `lab/bugs/upgraded-then-reverted.test.js`, which failed without the fix.

**Cost.** Each page of a plan with such a record reads the converted log. A record that is older than the log is still listed, since 0.1 dropped the values that had been replaced.
