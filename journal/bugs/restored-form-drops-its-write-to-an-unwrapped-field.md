# A restored form's write to an unwrapped field was dropped

**Found by** an independent test of the clients.

**How it showed.** Bo cleared the field. Ana's form, restored after a relaunch, gave it a new value. The save was `applied`, and wrote nothing.

**Cause.** The form's entry had gone, and a plain value has no id, so the write had no record to go to.

**Fix.** Such a write makes a new entry.

**Test.** [forms-that-save-again.test.js](../../lab/bugs/forms-that-save-again.test.js).

**Cost.** None.
