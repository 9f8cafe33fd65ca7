# After a clock was put back, a form missed a conflict or reported a false one

**How it showed.** A form showed an edit that was then rejected. If another tab wrote the field afterwards, with the clock a day back, the
form overwrote that with no conflict. If the clock had gone back before the rejected edit, the form conflicted with its author's earlier write.

**Cause.** The form compared times to tell whether the rejected edit had been made on top of a write.

**Fix.** A rejected edit keeps its launch and number, and a dismissed one also its cursor and the edits that it followed. The form goes by
those. The Go client has no forms.

**Test.** The two tests that end in "clock has gone back" in `js/client/test/forms.test.ts`.

**Cost.** Two more fields in a device's store. If the record has moved since, a write of an earlier launch may be listed as a conflict.

**Review.** The form no longer reads a clock. We tried a restore between the dismissal and the form, and [the dismissed edit's cursor misled it](form-trusts-a-cursor-from-before-a-restore.md). That is fixed. If launches and numbers are never compared, the two tests still pass, but another in that file fails.
