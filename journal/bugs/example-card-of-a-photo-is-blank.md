# A photo that raced with a delete gave a card with no description

**Found by** an independent test of the screens, in a browser.

**How it showed.** Ana added a photo offline while Cleo deleted the inspection. The card did not say what the work was.

**Cause.** A conflict holds no values of work on a record below the deleted one, and the app described an update only by its values.

**Fix.** Such a card names the collection in which the work was done.

**Test.** `examples/test/wording.test.ts`, which failed without the fix.

**Cost.** None.
