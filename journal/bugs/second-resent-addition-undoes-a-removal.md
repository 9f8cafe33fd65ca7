# After a restore, only the first of two additions that undo a removal is told of

**How it showed.** In the promise check's run of restores, with seed 8656 on five nodes, a tag that had been removed was back, with no conflict about it. Its author had sent two lost additions again, each after its removal.
Only the first was a conflict, and to keep the losing side of that leaves the second tag.

**Cause.** By reading, [such an addition overwrites the field](removal-overtakes-its-addition.md), which tells those who had written it. The second overwrites only its own author's first.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/second-resent-addition-undoes-a-removal.test.js`, which is expected to fail.

**Cost.** None.
