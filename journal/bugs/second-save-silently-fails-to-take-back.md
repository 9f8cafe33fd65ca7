# A second save left a box ticked, and said nothing

**Found by** an independent test of the clients.

**How it showed.** A form ticked a box, saved, unticked it and saved from the same record. It stayed ticked in a row of an extracted array and in a union's record with a shared id. So it did in an entry, an item or a map, if the save also changed another.

**Cause.** [The earlier fix](second-save-takes-nothing-back-untold.md) compared whole fields of plain records.

**Fix.** The SDK finds what is taken back inside a field too, and does the same for rows and unions. As before, the call fails if it has nothing else to write, and otherwise that part is listed as rejected, for `retry()` to write.

**Test.** [forms-that-save-again.test.js](../../lab/bugs/forms-that-save-again.test.js).

**Cost.** Two forms that are open on one object, and change different items of one field, get a needless rejected edit.
