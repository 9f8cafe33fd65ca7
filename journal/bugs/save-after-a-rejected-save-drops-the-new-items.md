# A form's new items were dropped from the save that followed a rejected one

**Found by** an independent test of forms.

**How it showed.** A rule refused a form's save. The user corrected the form and saved again, which was applied without the new items.

**Cause.** That of [a failed save](save-after-a-failed-save-drops-the-new-items.md).

**Fix.** The same.

**Test.** [form-saves.test.js](../../lab/bugs/form-saves.test.js).

**Cost.** The same.
