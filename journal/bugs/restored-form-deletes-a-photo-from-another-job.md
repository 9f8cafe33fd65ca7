# A form deleted a photo from another job in silence after a relaunch

**Found by** an independent test of forms.

**How it showed.** Bo gave a photo to the right job. Ana's restored form took it off the wrong one, and so deleted it from the right one.

**Cause.** An entry that had left the form's list counted as seen in its new place.

**Fix.** Its link is sent with no cursor, so the delete is a conflict.

**Test.** [form-saves.test.js](../../lab/bugs/form-saves.test.js).

**Cost.** None.
