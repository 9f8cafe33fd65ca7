# A correction of a rejected figure made a sum negative

**How it showed.** In an audit. A sum held 10. Offline, a technician mistyped 500, which a rule rejects, and corrected it to 12. The sum then read -478, with no conflict. To put it back to 10 made it -480.

**Cause.** A write on top adds only its own difference, so that 10, a rejected 5 and then 1 make 11. Nothing tells "12" from "488 fewer", and the merge chose the second in silence.

**Fix.** A shard marks each edit whose figure includes rejected additions, by their direction ([section 8.10](../../spec/lenses.md#810-disputes)). A write on top that goes the other way is disputed. It merges as before, and conflicts with the figure that was written, so `keep("lost")` gives 12.
So it is if the correction was rejected too, and is retried alone. A write that exactly undoes the rejected one is left out, and cancels it, so the sum stays 10 whoever retries.
The merge could not decide this alone, since a colleague's addition looks like a rejection. To reject the correction would have held up the rest of its edit behind one that may never be allowed.

**Test.** `internal/shard/space/corrections_test.go`, which includes random backlogs, `js/client/test/corrections.test.ts`, and a vector in `disputes.yaml`.

**Cost.** The sum reads -478 until somebody settles the conflict. A real subtraction on top of a rejected addition is now a conflict, though it counts as before, and so is an undo that comes after other additions.
If the sum was last written in other units, the conflict's sides are that last write and the correction, and either can be kept. Each rejected addition, and each addition on top of one, leaves a few marks that never expire. [One order of a move is still open](correction-in-a-new-space-is-silent.md).

**Review.** Twelve stories were played with a real device: a correction, an undo, either after a new launch in a newer version, two rejections in a row, an undo that is repeated or reversed, and a rejected subtraction. Ten ended as this entry says.
Two rejected additions that are undone one by one leave the sum at -480, with a conflict. The other two stories had a restore, and broke the fix: [a correction that is sent again subtracts in silence](resent-correction-is-silent.md).
