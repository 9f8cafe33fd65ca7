# A form's new items were dropped from the save that followed `checkRules`

**Found by** an independent test of forms.

**How it showed.** The app asked `checkRules` about a form and then saved it. The new items were missing.

**Cause.** That of [a failed save](save-after-a-failed-save-drops-the-new-items.md).

**Fix.** The same.

**Test.** [form-saves.test.js](../../lab/bugs/form-saves.test.js).

**Cost.** The same.
