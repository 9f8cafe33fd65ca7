# A late edit reads a space that its author may not

**How it showed.** A job's photos were an array, and a later version made them a collection. The job moved to a space that Ana may not read, where somebody changed a caption and added a photo. Ana then sent two edits over HTTP to the old space. One had a value of the wrong type, and its verdict's reason quoted the whole array as it now was, up to the limit on a reason. The other gave her photo to a job that had stayed. It was applied, and every reader of the old space then saw the new caption. That works too for a photo that was added after the move, if she knows its id, and it takes the photo from the new space. A subject that had never used the old space was refused.

**Cause.** An HTTP edit to an item becomes a write of the whole array, which the node fetches from the space that has the record now. Only the kept copy of a rejected edit was guarded. The array could also leave by the reason for a rejection, and by a write to another record. Reading the code showed two more ways. A new record with the id of the one that had moved was given the fetched array. And if the array was a small part of the edit, it stayed in the old space's log, beneath the patch that hides a forwarded op.

**Fix.** An edit that gives an item to a record in another space is rejected as `record_missing`, as the page on moves promises for any child. If the writer may not read what was fetched, and [now in any case](readers-see-a-fetched-array.md), the reason for an invalid edit gives no details, the log gets none of the edit's own bytes, and the shard rejects the edit if a write of such an array would stay there. An edit that knowingly creates a record under the old id fetches nothing for it.

**Test.** `TestALateEditToAnItemShowsNothingOfTheNewSpace` in `internal/edge/api`, and `TestAnArrayFromAnotherSpaceIsNotStoredHere` in `internal/shard/space`.

**Cost.** Such a writer is told less about what is wrong with an edit. An edit to the items of two records, of which one has moved and the other has moved and come back, must be sent as two. A fetched record now names its space, in the protocol between nodes.

**Review.** The test fails without the check on giving an item away. We then sent late edits together with ops on deleted, missing and never created records, in both orders, and after the job was deleted in its new space, and searched the old space's log, rejections, conflicts and feed. Nothing showed for a writer who may not read the new space. For one who may, [the array reached every reader of the old](readers-see-a-fetched-array.md). A verdict still tells a former user whether an item with an id that she guesses exists.
