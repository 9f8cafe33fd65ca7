# A late write's outdated start undid a value that was typed over a newer one

**Found by** an independent test of the fix to [a late writer's start](late-first-writer-loses-her-formulas-start.md), by a model. That fix caused it for a held sum or text. Release 0.4 has it for a held set, and for all three after a restore.

**How it showed.** A total started from a quote of 100. Ana added 7, and a broken rule held that. The office corrected the quote to 500, and Bo saw 500 and typed 50. When her edit was released the total became -343, with no conflict. In the same way his summary "all done" became "urgent pump north all done", and his set lost the one member that he had left in it.

**Cause.** The replay in turn began with her start of 100, and his figure counted as 450 less than that. With no hold he would have seen 107, so no order of arrival gives that total.

**Fix.** The late write notes the present start in place of its own if the formula no longer gives hers, and somebody has typed over the field who would have seen her write, had it been there. The total is then 57, as it is if she was only offline. That is `isStartOutdated` in `model/resolve/late_starts.go`.

We first did so for a typist who had been offline too. An existing test refused that, and rightly: he would have raced with her in any case, and the hold must not change the result.

**Test.** `TestALateStartDoesNotUndoAValueThatWasTypedOverANewerOne` in `model/resolve`, for a sum, a text and a set, after a hold and after a restore.

**Cost.** The formula is evaluated once more, only for a late first write whose start differs. If the field has had nothing but increments it still starts from hers, as with no hold, so a release can move the total by more than her addition.

**Review.** Another model played 13 stories of a sum, a text and a set on a real node, and again on release 0.4. The fix held with increments before and after the typed value, and on a moved job. It does not cover [a program's figure, or an input that has changed back](released-edit-starts-a-sum-from-an-outdated-quote.md).
If the typist's edit is held too, or was typed before the late write arrived, the total is also -343. The first has a conflict, and the second is so with no hold. Restores were not played.
