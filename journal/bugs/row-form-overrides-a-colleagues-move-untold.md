# A row's form overrode a colleague's move in silence

**Found by** an independent test of forms.

**How it showed.** Two people gave one row to different jobs. If Ana's device synced behind her form, there was no conflict.

**Cause.** Her move started from the record that has the row now.

**Fix.** It names the record in which she saw the row, as it does offline.

**Test.** [form-saves.test.js](../../lab/bugs/form-saves.test.js).

**Cost.** None.
