# A write that the server disputes overwrites its field, if more than four others have written that

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In a review of [the fix for a second addition](second-resent-addition-undoes-a-removal.md), in two ways. Five people add words to a text, in a case that an old version cannot show. A lost addition is then sent again in that version, and disputed. All their words change case.
And if five people have written a set, and two lost additions each undo one person's removal, that person is told only of the first.

**Cause.** A disputed write conflicts with four writes at most, and the server does not know which of them was the removal. So if there are more, it logs the merged value with no base, which tells each of them.
That value is in its author's form, and its cell no longer names the earlier writers. The server does the same with [a write that would merge otherwise](disputed-write-merges-otherwise.md).

**Fix.** None yet. We had the server always keep the base. The words then kept their case, but the remover was told of neither addition, so a removal was undone in silence. That is worse than a change of which each writer is told.
A fix needs the mark of a dispute to name the removal, which changes the log's format.

**Test.** `TestAWriteThatAServerDisputesLeavesWhatItsVersionCannotShow` in `model/lens/known_test.go` and `TestARemoverIsToldOfEachAdditionAlthoughManyHaveWrittenTheField` in `internal/shard/space/known_test.go` are expected to fail.

**Cost.** None.
