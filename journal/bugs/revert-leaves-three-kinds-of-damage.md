# A revert leaves three kinds of damage

**Found by** reading its guide, and [a fix to it](revert-leaves-a-sum-that-started-from-the-damage.md).

**How it showed.** A reverted field no longer follows its formula. A sum keeps a start that came from a spoiled entry of a list. Nobody is told of either. A script's word also stays in a text to which a colleague has added, although that is listed and the command fails.

**Cause.** No op can take a field back to its formula. The planner evaluates a past formula only within one record. And it leaves whole any field that somebody has written since.

**Fix.** **These are still open.** [The first design](../revert.md#the-first-design-merged-and-lost-work) merged such fields, and lost colleagues' work. No fix has been tried for the other two.

**Test.** `internal/ops/revert/known_test.go` has one for each, which is expected to fail.

**Cost.** None.
