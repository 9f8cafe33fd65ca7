# A form's second save removes a photo that it cannot show, and nobody is told

**Found by** an independent test of the last fixes to forms.

**How it showed.** The form went on from its saved values, and the photo synced before the app had read the record again. Release 0.2 does the same.

**Cause.** By the code, `findShown` takes the present document's cursor, and not that of the earlier save.

**Fix.** **It is still open.** No fix has been tried.

**Test.** `lab/bugs/forms-that-are-dated-too-late.test.js` is expected to fail.

**Cost.** None.
