# A new form had a conflict with a write that had changed nothing

**Found by** an independent test of the fixes to saves.

**How it showed.** The office sent a record back unchanged, or a colleague undid his own change. A form that was opened afterwards had a conflict.

**Cause.** [My own fix](open-form-removes-an-unseen-photo.md) dated a form from when its values were first shown, even if nothing hidden had changed.

**Fix.** It does so only across a write to a slot that its version does not show.

**Test.** [open-forms.test.js](../../lab/bugs/open-forms.test.js).

**Cost.** A document that is made again after a sync looks at the cells of its record and entries. The Go client's save with only a base is still dated the older way.
