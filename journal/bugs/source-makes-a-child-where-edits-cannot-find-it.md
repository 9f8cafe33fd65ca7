# After a restore, an edit stayed held for good if the source made its item again in another space

**Found by** the random histories of the source, in a full run on a very busy machine, and traced by a model.

**How it showed.** One transaction added a part to a job, and changed another part that a tablet had made. A second tablet changed the new part, and the job was then moved. After a restore, that tablet's edit stayed held as `record_missing`, although the part was back. Neither a retry nor an admin could apply it. With the source of release 0.4 it stayed held too.

**The cause.** The transaction needed the first tablet's part, so it was refused and its rows were deferred. The move was repeated at once. The deferred create then went straight to the job's new space, so the old space never heard of the part, and had nowhere to send the edit.

**The fix.** A child's deferred create goes to the space where it first went, if a read there leads to its parent's present space. It then follows the parent, as a device's create does, and so can later edits.

To keep the move waiting for the deferred rows would also have done, but a device that never returned could then have kept a job from its crew. The first thought was that the test asked too much, since the manual lists such a hold. But the cures that the manual gives both failed.

**The test** is `TestAChildThatWaitsWhileItsParentMovesIsFoundByEditsToItsFirstSpace`.

**The cost.** One read for each try of such a create.
