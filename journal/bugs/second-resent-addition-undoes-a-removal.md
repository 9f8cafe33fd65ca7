# After a restore, only the first of two additions that undo a removal is told of

**How it showed.** In the promise check's run of restores, with seed 8656 on five nodes, a tag that had been removed was back, with no conflict about it. Its author had sent two lost additions again, each after its removal.
Only the first was a conflict, and to keep the losing side of that leaves the second tag.

**Cause.** By reading, [such an addition overwrites the field](removal-overtakes-its-addition.md), which tells those who had written it. The second overwrites only its own author's first.

**Fix.** An op can now mark a write as disputed. Such a write merges as usual, and is always a conflict: with the writes that its author had not seen, or else with the last one, even its author's own.
The shard logs such an addition in that way, with the present value as its base. The record then still names the remover, who is told of each addition. So does an addition that an admin applies.
It was also silent if the adder had written the field after the removal, and before sending the addition again. That is now a conflict with that write.

**Test.** `TestEachAdditionThatComesAfterItsRemovalIsAConflict` in `internal/shard/space/reordered_test.go`. `spec/vectors/lenses/disputes.yaml` and random histories hold Go, TypeScript and the reference to the rule.

**Cost.** It changes what a device and a node make of the log, so they must upgrade together. Each such addition is listed against up to four writers of the field, and not only the remover.
If the field names more than four, the first addition overwrites them all, as before. Each later one is then a conflict with its author's earlier write, of which only that device and the space's list tell. [That is still open](disputed-write-overwrites-many.md).

**Review.** The test fails without the mark. We disputed 6,406 writes of random histories, and each was a conflict. Nine [had another value](disputed-write-merges-otherwise.md), which is fixed.
In 70 readings another version showed something else than after a plain merge, such as a word in another case, since the write is logged in its author's form. Before this fix there were 209.
By reading, a hostile writer gains little from the mark: it adds at most four conflicts to a write, each bounded by the size of that write, and changes no value.
