# A search never matched a list of texts

**Found by** an independent test of the clients. Release 0.2 has the bug too.

**How it showed.** A search that named `hazards`, a list of strings, did not find "asbestos" there.

**Cause.** The search read each entry of a list as an object.

**Fix.** The entry of a list of plain values is read as that value.

**Test.** `js/client/test/reshaped-reads.test.ts` has the story, and fails without the fix.

**Cost.** None.
