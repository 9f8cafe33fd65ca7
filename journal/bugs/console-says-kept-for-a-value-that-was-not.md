# The console said "Kept" for a value that had given way

**Found by** an independent test of the screens, in a browser.

**How it showed.** A third user had written the field since. The history then spoke of a delete that had never happened.

**Cause.** An applied keep was taken for a kept value, and any loser that came later for one that followed a delete.

**Fix.** The console looks for the new conflict, and says so. The history goes by the conflict's kind.

**Test.** `js/console/test/settling.test.ts`, which failed without the fix.

**Cost.** None.
