# After a gap, a program's new edit is dropped if it equals the old one with its number

An independent test of [the fix for a lost late edit](program-gets-no-gap-for-a-lost-late-edit.md), by a model, found this. That fix had caused it, and no release has it.

**How it showed.** A program added an hour to a moved job and an hour to another, round after round, and kept no edits. A restore lost edit 1 and kept edit 2. The program got a `gap` at 1, and began a new round
there. The new edit 2 was answered as a repeat, and its hour was never added.

**The cause.** The space told a program that resends from one that has given up by the edits' content alone.

**The fix.** The space notes the number to which it has sent the program. If the edit that comes with that number has no `former`, and later numbers are used, it is new, and gets the second gap.
The note is needed because a retry of a request that was never answered has no `former` either.

**The test** is the story "its new are equal" of `TestAProgramGetsAGapAtAnEditThatAnotherSpaceHasLost`, in `internal/ops/backup`.

**What it costs.** A program that keeps its edits, but not their places, is led past such a lost edit too. Without `former` that edit would have been rejected as `overtaken`.

**Review.** Another model read this fix, and had 480 programs that keep no edits go on from their gaps. None lost a new edit that was answered as applied, where 90 did on release 0.4. Their edits were never equal. See also [what it found](retries-of-programs-after-a-torn-restore.md).
