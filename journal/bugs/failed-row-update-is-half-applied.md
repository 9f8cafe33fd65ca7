# A row's update that failed was half applied

**Found by** an independent test of forms.

**How it showed.** A transaction caught the failure to move a row to a deleted job. The same call's new name stayed in the edit.

**Cause.** The array was written before the destination was looked at.

**Fix.** The destination is checked first.

**Test.** [form-saves.test.js](../../lab/bugs/form-saves.test.js).

**Cost.** None.
