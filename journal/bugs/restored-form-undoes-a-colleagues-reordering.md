# A form that only appended undid a reordering after a relaunch

**Found by** an independent test of forms.

**How it showed.** Bo reversed a list. Ana's restored form added a step, and the old order was back.

**Cause.** The form's entries had their present positions in the form's order, so they looked misplaced.

**Fix.** If a form has not reordered its entries, new ones are placed among them as they now stand.

**Test.** [form-saves.test.js](../../lab/bugs/form-saves.test.js).

**Cost.** None.
