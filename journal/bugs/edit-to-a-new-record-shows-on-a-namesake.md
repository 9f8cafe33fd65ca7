# A pending edit to a device's own new record shows on a namesake

**How it showed.** In the review of [an earlier fix](edit-made-as-its-record-leaves.md), with a scripted server. Ana created a job and changed it. The job moved away, another took its id, and her device showed the pending change on that one.
So it was if the space had been empty, or if she made the change while the create and the departure were being saved in one commit. A restore at that point was not tried.

**Cause.** A departure is not noted in an edit whose `seen` is 0, which is taken to mean a restore. By reading, the Go client has the same condition.
And an edit that is being saved notes only the identities of stored records, which a pending create has not yet made.

**Fix.** A pending create now gives its record an identity at once, and [an op shows only on the record that it names](restored-edit-shows-on-a-namesake-here.md). That needs no note of the departure.

**Test.** "an edit to the first record of an empty space stays off a namesake" and "an edit that is made while a new record's create and departure are being saved stays off a namesake" in `js/client/test/restores.test.ts`, and `TestAnEditToTheFirstRecordOfAnEmptySpaceStaysOffANamesake` in `client/restore_test.go`.

**Cost.** None.

**Review.** Its tests fail with the fix undone. Random stories in which three devices created the same ids on a real node hid no edit. With 34 creators [one was hidden](crowded-record-hides-a-pending-edit.md), which is fixed.
