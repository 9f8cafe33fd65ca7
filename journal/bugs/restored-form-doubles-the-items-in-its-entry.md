# A restored form doubled the items in its new entry

**Found by** an independent test of the fixes.

**How it showed.** A form added an entry with its own id, was restored after a relaunch, and saved again. An array in the entry had its items twice. Release 0.2 doubles the whole entry.

**Cause.** The SDK took null for the base of every field of that entry, so each item was new.

**Fix.** An array that is still as this device made it is the base. If it has changed since, and the form has other items, the save fails as `invalid`, as it does for a sum. To compare with the present array under an old cursor was tried, and undid the user's own later change to an item in silence.

**Test.** [restored-forms.test.js](../../lab/bugs/restored-forms.test.js) fails without the fix. The Go client did not have the bug, as [resaves_test.go](../../client/resaves_test.go) shows.

**Cost.** Such a form cannot be saved until it is opened again.
