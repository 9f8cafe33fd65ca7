# The source listed a child as deleted if its parent had just been restored

**Found by** a model, when a new test of [owed deletes](source-lists-the-delete-of-a-child-that-returned-hidden.md) failed once.

**How it showed.** A job was deleted in the field, and restored a moment later. Its part was listed as `deleted`, and stayed so although both sides had it.

**The cause.** The source read the part as hidden, and then the job as alive, and concluded that another record hid the part. An item of a list that equals its row gives no lead, so nothing ended the line.

**The fix** is in `fates.of`. If a child is hidden and its parent shows, the source reads the child again before it lists it.

**The test** is `TestAChildIsNotListedIfItsParentIsRestoredBetweenTwoReads`, which holds back the second read.

**The cost.** One more read for each child that is listed for this reason.
