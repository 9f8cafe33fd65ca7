# A copied form could not remove a tag that had been added again

**Found by** an independent test of the fixes to saves.

**How it showed.** A form saved [urgent]. The office removed that tag and added it again. A new form's removal of it wrote nothing.

**Cause.** [My own fix](form-that-moves-an-item-undoes-a-colleagues-change.md) preferred any equal earlier save to the present record, so the removal named an entry that was long gone.

**Fix.** The save is preferred only if it has the same items as the latest document that fits.

**Test.** [open-forms.test.js](../../lab/bugs/open-forms.test.js).

**Cost.** None.
