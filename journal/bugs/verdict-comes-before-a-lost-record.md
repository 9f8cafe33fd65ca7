# An acknowledged edit is not shown until its lost record has come again

**How it showed.** In the promise check's run of restores, with seed 9007. A restore lost a record to which a device had a pending edit. A colleague sent its create again, and the edit was applied eight positions later.
The device stored the verdict, and was killed before its feed had brought the create. At its next launch the edit was acknowledged, and the record was missing.

**Cause.** A verdict does not wait for the feed. That does no harm as a rule, since the edit stays on top of the device's copy of its record. Here the device has no copy.
The check allows the same for an edit that the device has itself sent again, but B3 has no such exception.

**Fix.** If an edit from before a restore is applied while the device lacks one of its records, both clients list it as pending until the feed reaches it, and only then tell the app of its verdict. It is not sent again meanwhile.

**Test.** "an edit is shown once it is acknowledged, though a restore had lost its job" in `js/client/test/restores.test.ts`, and `TestAnEditIsPendingUntilItsLostRecordHasComeAgain` in `client/restore_test.go`.

**Cost.** Such a verdict waits for the feed. In the SDK, if the device keeps the space and does not follow it, that is until it does.

**Review.** Its tests fail with the fix undone. It did not cover [an edit that a download had absorbed](absorbed-edit-is-acknowledged-before-it-shows.md), which is fixed.
