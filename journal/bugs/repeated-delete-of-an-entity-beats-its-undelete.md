# The repeat of an entity's delete beats its undelete

**Found by** an independent test of the fix to the order of return after a restore, by a model.

**How it showed.** Bo raised a job for Acme, Ana deleted Acme, and Cy restored it. After a restore they returned as Ana, Bo, Cy. Acme ended deleted, with conflicts, and with a cascade all its jobs were hidden. A colleague's racing change to the entity got two conflicts for one delete.

**Cause.** Bo's returning job logs the delete again. That was resolved as a write, so it made a claim of the present time, which nobody had seen.

**Fix.** The repeat adds only a cell. The claim stays the deleter's.

**Test.** `TestAnEntityThatWasRestoredStaysSoIfAnEarlierReferenceReturnsAfterItsDelete` in `model/resolve`.

**Cost.** None.
