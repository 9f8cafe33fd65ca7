# A form that is saved again adds its item a second time

**How it showed.** In the review of [the fix to a form's addition](forms-addition-is-dropped.md). Ana's form added a line to an extracted array with no key. Bo wrote a field that her version lacks. She saved the same form again, and had the line twice, with no conflict.
A `list` did the same if Bo had added an item and removed it again.

**Cause.** That fix writes a value that the device already shows, if the form has missed a colleague's write. It took the value for the colleague's, although it came from the form's own first save. The record cannot tell, since Bo's cell has taken the place of Ana's.

**Fix.** The SDK remembers the shown records from which it has saved a change. A further save from one of those leaves out a value that the device already shows, as it did before that fix.

**Test.** "a form that is saved again adds its item once" in `js/client/test/forms.test.ts`.

**Cost.** A fresh copy of the shown record is not known to have been saved. The guide still tells an app to use the saved values as `shown` for its next save, and one that does not [can add an item twice](copied-form-doubles-its-item.md), as it always could while the first save was pending.

**Review.** It remembered too little, so that [a later addition from the same form could be dropped](forms-second-save-is-dropped.md). That is fixed, and the test of this fix still passes.
