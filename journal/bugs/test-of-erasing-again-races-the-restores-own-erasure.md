# The test of `erase again` raced the restore's own erasure

**Who found it.** A full run of CI on a crowded machine. Its kept logs explained it.

**How it showed.** After a restore, `TestErasuresAreAppliedAgainAfterARestore` waited in vain for the erased value to be back on the node's disk.

**The cause.** The test meant the restore to know nothing of the erasures. But the old cluster's file store was still there, so the restore found them and repeated them itself, as the node's log shows.
The test had passed only by seeing the value in the few seconds before it was cleaned from the disk. Its check of the message passed too, since "there is no need for `shapeshift erase again`" has the words that it looked for. So `erase again` had had nothing to do.
The first guess was that compression had hidden the value from the search.

**The fix** is to the test, and makes it stricter. The old file store is deleted before the restore, and the message must ask for the list.
