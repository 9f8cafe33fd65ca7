# A correction of a rejected figure made a sum negative

**How it showed.** In an audit. A sum held 10. Offline, a technician mistyped 500, which a rule rejects, and corrected it to 12. The sum then read -478, with no conflict. To put it back to 10 made it -480.

**Cause.** A write on top adds only its own difference, so that 10, a rejected 5 and then 1 make 11. Nothing tells "12" from "488 fewer", and the merge chose the second in silence.

**Fix.** A shard asks the rules about the figure that a write on top was made from (section 8.10). If they refuse it, and the write goes from it towards what the record holds, the write is disputed.
It merges as before, and conflicts with the figure that was written, so `keep("lost")` gives 12. So it is for an undo, for a form that had shown 500, and for a correction that was rejected too and is retried alone.
To reject the correction would have held up the rest of its edit behind one that may never be allowed.
A first fix marked each rejected addition, and disputed or left out a write that went against it. That [lost a real addition](addition-is-taken-for-an-undo.md), and was blind after [a restore](resent-correction-is-silent.md) or [a move](correction-in-a-new-space-is-silent.md). It has been undone.

**Test.** `internal/shard/space/corrections_test.go`, which includes random backlogs, `js/client/test/corrections.test.ts`, and a vector in `disputes.yaml`.

**Cost.** The sum reads -478 until somebody settles the conflict. A real subtraction from a figure that the rules refuse is a conflict too, though it counts as before. That includes a figure whose edit was allowed only because a colleague had made room.
If the sum was last written in other units, the conflict's sides are that last write and the correction, and either can be kept. The rules are run once or twice more for a write on top that goes towards the record's figure.
[A figure that no rule refuses is not covered](correction-counts-as-a-difference.md).

**Review.** This was of the first fix. Twelve stories were played with a real device: a correction, an undo, either after a new launch in a newer version, two rejections in a row, an undo that is repeated or reversed, and a rejected subtraction. Ten ended as that fix intended.
Two rejected additions that are undone one by one leave the sum at -480, with a conflict. The other two stories had a restore, and broke the fix: [a correction that is sent again subtracts in silence](resent-correction-is-silent.md).

**Review.** Of the second fix. Its Go tests fail without it. Twenty stories were played on a real node, one over HTTP and the others with a real device: the writer and the rule in different units, an upgrade between the two edits, a rename, a conversion to a string and to a decimal,
a clearing before or between the edits, a lower bound too, a colleague before and after, two sums at once, and a retry. No allowed figure got a conflict. Two stories were silent, as the specification has them, and [are now listed](correction-counts-as-a-difference.md).
To keep 12 sets the sum to that, so it also takes back what was added since the 10, by a colleague or by a later edit.
A fault run with moves and the seed 10410 broke P12 with disputed sums. Its nodes had been built before this fix, and its checker after it: their data directories have format 18, and the earlier checker passes the same history. A run with the seed 11050 passed.
