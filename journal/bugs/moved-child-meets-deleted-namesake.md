# A moved child is hidden by an unrelated record of the new space

**How it showed.** A reading belonged to a job and to the meter `m1`, by two references that cascade. The job moved to a space that had once had, and deleted, a meter `m1` of its own. The move succeeded, and the reading showed in neither space. If that meter is live, the reading shows, but an erasure of the meter then destroys it.

**Cause.** A move checked only the ids of the records that it carries. A child keeps the id of its other parent, and any record of the new space with that id became its parent.

**Fix.** Before the records arrive, the carrier asks both spaces about each such parent. The move is refused as `id_taken` if both have a record of that id, since one is then a namesake. It is also refused if the new space's record would hide the child, unless the child is coming back. A live entity is no obstacle, since its id means the same everywhere. If only the new space has a live record of that id, the child belongs to it, as when it follows its own parent. The guide now says so.

**Test.** `TestAMovedChildNeverBelongsToANamesakeOfItsOtherParent` in `internal/edge/api/move_test.go`.

**Cost.** Two more reads, while the records are frozen, for a move in which a record has a parent that is not carried. Some moves that succeeded are now refused. Nodes have a new kind of read.

**Review.** On a real node, a job whose reading has a meter went to an empty space and back, and the reading had its meter again. The refusal is wide: spaces that each have a copy of one catalogue, to which a child's reference cascades, cannot exchange such jobs directly, even if that child is deleted. Nothing tells a copy from a namesake, the refusal loses nothing, and the old bug could destroy a record, so the fix stands.
