# An acknowledged edit is not shown until its lost record has come again

**How it showed.** In the promise check's run of restores, with seed 9007. A restore lost a record to which a device had a pending edit. A colleague sent its create again, and the edit was applied eight positions later.
The device stored the verdict, and was killed before its feed had brought the create. At its next launch the edit was acknowledged, and the record was missing.

**Cause.** A verdict does not wait for the feed. That does no harm as a rule, since the edit stays on top of the device's copy of its record. Here the device has no copy.
The check allows the same for an edit that the device has itself sent again, but B3 has no such exception.

**Fix.** None yet. The device could keep the edit pending until its cursor has reached the verdict, if it lacks one of the edit's records.

**Test.** "an edit is shown once it is acknowledged, though a restore had lost its job" in `js/client/test/restores.test.ts` is expected to fail.

**Cost.** None.
