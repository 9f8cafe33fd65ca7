# A form's new items were dropped from the save that followed a failed one

**Found by** an independent test of forms.

**How it showed.** A form added items, and its save failed as `invalid`. The user corrected a value and saved again. That was applied without the new items.

**Cause.** The SDK noted a form's additions while it built the ops, so that a second save would not add them twice. Nothing took the notes back.

**Fix.** Each note belongs to its call, and counts only if that call was written and its edit has not been discarded or rejected.

**Test.** [form-saves.test.js](../../lab/bugs/form-saves.test.js).

**Cost.** If the app both retries a rejected save and saves the form again, the items are added twice.
