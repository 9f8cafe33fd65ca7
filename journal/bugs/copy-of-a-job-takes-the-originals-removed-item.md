# A copy of a job took an item that a colleague had removed from the original

**Found by** an independent test of forms.

**How it showed.** `create({...shown, id})` restored the removed check and moved it to the copy, with a signature that the app could not see.

**Cause.** Any deleted entry with a saved id was restored.

**Fix.** It is restored only in its own list, or if this device removed it. Otherwise it is copied.

**Test.** [form-saves.test.js](../../lab/bugs/form-saves.test.js).

**Cost.** None.
