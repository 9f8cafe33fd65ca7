# The console's Keep button undid a change that had merged

**How it showed.** By reading the code, and then in a browser. Two old apps changed the city of one address, and a new app changed its postcode. An operator pressed Keep for the city that had lost, and the postcode went back to its old value, with no conflict.

**Cause.** The console wrote the side's whole value as it had been written. The SDK's `keep` had once had the same mistake, and its fix gave each side a `set`, which the console never used.

**Fix.** When Keep is pressed, the console reads that conflict at the version which wrote the side, and sends the side's `set`. If it cannot find exactly one such conflict there, it says so and writes nothing.

**Test.** "at version 1, to keep side 0 leaves a part that had merged" and its neighbours in `js/console/test/shapes.test.ts`. All four fail without the fix.

**Cost.** One more read for each press.

**Review.** We sent the console's requests from a script, for five conflicts that one edit had made: in two plain fields, a split address, an extracted array and a list's item. Either side was kept, from a page at either version, also after a move of the record.
Each conflict was found with `limit=1`, and each value was right. After a later write to another part of the address, Keep made new conflicts, as it should for a write that the operator has not seen. No browser was used.
