# The retry of what a second save had withheld deleted a colleague's entry

**Found by** an independent test of the fixes to forms.

**How it showed.** Bo's new step went with no conflict. If he had removed a step, the second save itself failed.

**Cause.** [My own fix](second-save-takes-nothing-back-untold.md) compared the form's stale field with the present record.

**Fix.** It is compared with what the first save had left, as that form's next save would be.

**Test.** [open-forms.test.js](../../lab/bugs/open-forms.test.js).

**Cost.** None.
