# A test of an amendment read the records before they were repaired

**Found by** CI.

**How it showed.** In "25, 26: an amendment repairs items that have moved", the moved items still had their old figures. It repeated on one core beside 14 busy loops.

**Cause.** `migrate amend` waits 5 s for its repairs, and then says that they are going on, as its guide describes. In the repeat it did say so, and the test ignored that. Without load the story takes about 2 s, as it does in release 0.2.

**Fix.** The stories amend through `World.amend`, which runs the command again until it says that the repairs have ended. We did not make the command repeat by itself, since a repeat could undo another operator's amendment.

**Test.** That story, in `lab/bugs/late-edits-to-items.test.js`, whose assertion is unchanged.

**Cost.** None.
