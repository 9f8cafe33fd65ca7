# The PostgreSQL source forgot a delete that had to wait

**How it showed.** Random history 109 ended with a row for a part that a tablet had deleted. It was listed only because the database had changed it too.

**The cause.** One round of write-back could report an item twice: once because its delete had to wait, and once because its parent was stale, as after a merge. Either report was stored, and the second says nothing of a delete.
A locked row is enough to make a delete wait. The history's log does not show what was stale, so its cause is inferred from a story that ends alike.

**The fix.** A round joins its reports of one record.

**The test** is `TestADeleteThatMustWaitOutlastsAChangeToItsParent`. Without the fix, about half of its twelve deletes were lost.
