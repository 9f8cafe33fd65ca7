# After a restore, the console cannot keep a side in any newer record

**How it showed.** In a review of [the fix that caused it](cursor-with-no-time-reaches-a-namesake.md). On a restored node, the edit that **Keep** sends was rejected as `record_missing` if its record had been made since the restore.

**Cause.** The console gave the conflict's bare position as `seen`, which a restored cluster no longer trusts.

**Fix.** It adds the epoch of the answer that listed the conflict. The same edit is then applied.

**Test.** "the edit that keeps a side names the cluster's epoch …" in `js/console/test/console.test.ts`.

**Cost.** None.

**Review.** With the fix undone, the test fails in Chromium, since `seen` is "4". By reading, the epoch is cut rightly from a cursor that also has a time, and only answers about a space change it. No restored cluster was tried in a browser.
