# A row with no id was doubled when an item's time gained milliseconds

**Found by** an independent test of the fixes to imports, exports and reverts.

**How it showed.** With an id, it counted as changed.

**Cause.** Spellings were evened out for columns, and not inside them.

**Fix.** They are at any depth. The id that release 0.2 made is still looked for.

**Test.** `TestATimeMeansTheSameHoweverItIsSpelled`, which failed without the fix.

**Cost.** None.
