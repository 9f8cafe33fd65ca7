# The example's contractor lost each inspection that he made

**Found by** a test of the example app in Chromium, by a model.

**How it showed.** It vanished as it synced, and left a blank record in the crew's space.

**Cause.** His scope has only the inspections that name him, and a new one named nobody.

**Fix.** A contractor's new inspection names him.

**Test.** "a contractor keeps the inspection that he makes" in `examples/test/cards.test.ts`.

**Cost.** None.
