# A form's second save could not take a value back, and said that it had

**Found by** an independent test of what the documents admit.

**How it showed.** Ana ticked a box and saved, and then unticked it and saved with the same `shown`. The verdict was `applied`, and the box stayed ticked.

**Cause.** A save is compared with `shown` alone. The guide says to pass the saved values the second time.

**Fix.** The call fails as `invalid`, and says what to pass, if it has nothing to write while an earlier save from that object still shows. To compare with the earlier save was rejected by reasoning: two forms, or two event handlers, often hold the same object, and the second would then undo the first in silence. For that reason a second save which also changes another field still takes nothing back.

**Test.** [open-forms.test.js](../../lab/bugs/open-forms.test.js).

**Cost.** An untouched second form on the same object fails to save, where it did nothing.
