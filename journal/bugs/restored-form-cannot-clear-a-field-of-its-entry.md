# A restored form could not clear a field of its new entry

**Found by** an independent test of the fixes.

**How it showed.** A form added an entry with its own id, was restored after a relaunch, and cleared a field of it. The field kept its value.

**Cause.** The SDK took null for the base of every field of that entry, so null was no change.

**Fix.** A value that this device has written is the base. The op claims to have seen the entry only as it was made, so to undo a later change is a conflict. If a colleague has written the field since, a null still leaves his value alone, since nothing says that the form ever had another. That fix has since been replaced. [Second saves are now judged before they are written](../second-saves.md), and this one fails as `invalid`.

**Test.** [restored-forms.test.js](../../lab/bugs/restored-forms.test.js) fails without the fix. The Go client did not have the bug, as [resaves_test.go](../../client/resaves_test.go) shows.

**Cost.** A user can have a conflict with her own change to that entry.
