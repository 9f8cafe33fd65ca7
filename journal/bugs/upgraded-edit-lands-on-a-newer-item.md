# A queued edit of release 0.1 lands on an item that was added after the upgrade

**Found by** an independent test of the later fixes.

**How it showed.** A valve was marked as leaking, offline, and removed by a colleague. A new pump in the same room got the mark, with no conflict. Release 0.2 does the same.

**Cause.** By the code, `pairWithPresent` takes one shared value for a match, and does not doubt it.

**Fix.** **It is still open.** No fix has been tried.

**Test.** `lab/bugs/upgraded-edit-lands-on-a-newer-item.test.js` is expected to fail. It needs `SHAPESHIFT_OLD`.

**Cost.** None.
