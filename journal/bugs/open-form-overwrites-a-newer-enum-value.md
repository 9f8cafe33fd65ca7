# A sync behind an open form let it overwrite a newer status in silence

**Found by** an independent test of what the documents admit.

**How it showed.** Bo escalated a job, which Ana's old app still read as working. Her device synced behind her form, she saved done, and there was no conflict.

**Cause.** That of [the unseen photo](open-form-removes-an-unseen-photo.md).

**Fix.** The same. A form of an array's row had the mistake too.

**Test.** [open-forms.test.js](../../lab/bugs/open-forms.test.js).

**Cost.** The same.
