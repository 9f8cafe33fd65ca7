# A rule refused the move of an item because of an op that the server had added

**How it showed.** A rule allowed only those updates of a job that changed its number of parts. A move of a part between two jobs was refused, if a lens converted the parts. A review of [restatements](amend-misses-a-moved-item.md) found it.

**Cause.** The rules judge each op by itself, so the restatement counted as one more update, which changed nothing.

**Fix.** A restatement is applied to what the rules read, but is not judged. It always follows a write to the same record that is. No writer can send one, since it writes a slot that the edit's version lacks.

**Test.** `TestARuleDoesNotJudgeARestatement` in `internal/shard/space/items_test.go`.

**Cost.** None.

**Review.** Its test fails without the fix. For six migrations we tried each slot in each version, and no op that a writer may send passes for a restatement. A rule that forbids the move itself still refuses it, also after a race and after both jobs have gone to another space.
The same rule still refused the later of two moves, for [another op that the server had made](rule-refuses-an-emptied-write.md). That is fixed.
