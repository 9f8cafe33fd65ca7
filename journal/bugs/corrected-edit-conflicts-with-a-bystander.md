# The correction of a refused value conflicts with an unrelated change

**How it showed.** In a random run with a rule. Ana, offline, entered a quantity of 500, which the rule refuses, and corrected it to 5. Bo changed another line of the same extracted array. Both changes stood, but Bo was told that his had lost.
The same happens if he adds a line, writes another part of a split, or adds a member behind a `wrap`. It did not happen to a text, a set or a sum.

**Cause.** The base of her second write holds the refused value. `isAdrift` in `model/lens/rebase.go` allows for that only if the write has missed nobody else's. Otherwise the merge compares the record's 1 with the base's 500, and takes that for a change by Bo.

Behind a `wrap` into a set it could be worse: the member that she had replaced stayed in the set, with no conflict.

**Fix.** An extracted array's [notes](loser-of-an-item-is-not-told.md) show that Bo changed something else, so he is not named.

For a part of a split, or the member behind a `wrap`, the server already [follows a value back through the rejected edits](rejected-change-comes-from-afar.md) that it keeps. If the record still has the value that the first of those had found, nobody has changed it, and the correction is logged with that as its base.
If a colleague has changed it, the write is logged as it was, or [with no base](correction-overwrites-the-same-value.md), and he is told.

None yet for a correction of the whole, if Bo has written the whole too. The same change of base would make Ana the author of every rejected part that she has not corrected, and would so apply a rejected change. That is worse than a needless conflict.

**Test.** `TestTheCorrectionOfARejectedValueConflictsOnlyWithAChangeToThatValue` in `model/lens` covers the array, and `TestACorrectionConflictsOnlyWithAChangeToItsOwnPart` in `internal/shard/space/carried_test.go` the part and the member.
`lab/bugs/corrected-edit-conflicts-with-a-bystander.test.js` has the whole, and is expected to fail.

**Cost.** If the array's key is amended later, such a correction has no hidden conflict that could come to light. A rejected write to a part leaves two or three marks, and the shard reads the record and the kept edit for its correction.
A correction that follows its record to another space keeps its base, and so its needless conflict.

**Review.** For arrays only. In 1,500 random cases, one or two values were rejected while up to four colleagues on either version changed that field, another field or another item, or added one.
The correction was a new value or the original one. The last colleague to change that field was always told, and no bystander ever was.

For parts and members, 900 random cases compared a correction with one direct edit, behind two kinds of `split`, a `merge` and three kinds of `wrap`, with a colleague's writes before and between the rejected ones.
Wherever he had left that part as it was, the two gave the same value, and a conflict in the same cases. If he had written the very value that was rejected, [he was overwritten and not told](correction-overwrites-the-same-value.md). That was older than this fix, and is fixed now unless the record has moved.
