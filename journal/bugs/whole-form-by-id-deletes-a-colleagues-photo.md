# A whole form that was saved by id deleted a colleague's photo in silence

**Found by** an independent test of what the documents admit.

**How it showed.** Bo's photo arrived while Ana's form was open. Her app saved with `update(id, form)`, and the photo was deleted from the list with no conflict.

**Cause.** The ops were flagged as a whole copy, but only fields and arrays looked at that flag.

**Fix.** A delete in a whole copy has not seen a colleague's work in its entry.

**Test.** [open-forms.test.js](../../lab/bugs/open-forms.test.js).

**Cost.** An app that removes a colleague's entry on purpose, by saving a whole record by id, now has a conflict, as it has for an array.
