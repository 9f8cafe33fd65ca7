# A row's form wiped a colleague's nested items after a relaunch

**Found by** an independent test of forms.

**How it showed.** Ana's form of a row was kept as JSON, and added a reading. Bo's change to another reading, and his new one, were gone with no conflict.

**Cause.** The base that the SDK rebuilt from the form left nested arrays at their present value.

**Fix.** They are put back too, and their items are matched with the present ones.

**Test.** [form-saves.test.js](../../lab/bugs/form-saves.test.js).

**Cost.** None.
