# A user's own order blocked her delete of its customer

**Found by** an independent test of forms.

**How it showed.** Offline, she made an order, relaunched, and deleted the customer. That was rejected as `record_in_use`.

**Cause.** A delete named earlier launches' edits only for the records below its own.

**Fix.** In both clients, an entity's delete names all the pending edits.

**Test.** [form-saves.test.js](../../lab/bugs/form-saves.test.js) and [save_test.go](../../model/pending/save_test.go).

**Cost.** None.
