# A revert leaves three kinds of damage

**Found by** reading its guide, and [a fix to it](revert-leaves-a-sum-that-started-from-the-damage.md).

**How it showed.** A reverted field no longer follows its formula. A sum keeps a start that came from a spoiled entry of a list. Nobody is told of either. A script's word also stays in a text to which a colleague has added, although that is listed and the command fails.

**Cause.** No op can take a field back to its formula. The planner evaluates a past formula only within one record. And it leaves whole any field that somebody has written since.

**Fix.** The first two are now listed, as `formula` and `started`, and the command fails. So is a sum that an HTTP increment started from damage, which cannot be told from a typed figure.
The planner first traced which records the formula reads, and missed a child that the script had given away. [Any record of those tables now counts](../commands-that-cannot-prove.md#a-revert).

**The damage itself is still not undone.** For the formula, that would take a new kind of cell, which apps that have shipped could not read. For the text, [the first design](../revert.md#the-first-design-merged-and-lost-work) merged such fields, and lost colleagues' work. To start the sum again would take each record that it read as of that time, which was not built.

**Test.** `internal/ops/revert/formulas_test.go` and `hidden_damage_test.go` check the lists, and the values that stay.

**Cost.** A revert of a field that was following a formula fails on every run, until somebody writes that field. A plan loads the histories of the records that a started sum's formula reads.
