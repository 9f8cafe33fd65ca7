# Every Restore in the console opened a conflict that could delete the record again

**Found by** an independent test of the screens, in a browser.

**How it showed.** The deleter's tablet said that null had replaced null, and keeping his side deleted the record.

**Cause.** The console did not say what it had seen, so its restore raced with the delete.

**Fix.** It sends the space's cursor.

**Test.** `js/console/test/settling.test.ts`, which failed without the fix.

**Cost.** One more read for each press.
