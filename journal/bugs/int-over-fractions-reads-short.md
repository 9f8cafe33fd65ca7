# An addition to an int reads one less than was written, if the sum is held in fractions that round

**How it showed.** In one of 1,800 random histories of a sum, somebody who had seen everything changed 787 quarters to 789, and read 788. The sum was 197.24999999999997.

**Cause.** The write was joined to an earlier addition of its version, which so moved past one in a third version's units. The fractions then rounded another way, and the lens to quarters truncates.
[The rule against such a move](fraction-on-top-reads-short.md) looks only at the kinds of the two writes, which were both ints.

**Fix.** A cell now says if it adds to such an int and its author had missed nothing. Joined to an earlier addition, it keeps the value that was written, and its base gives way. If the usual merge then gives another reading or loses a unit, the fold adds its difference to the fractions, and
moves those by as little as makes the int read that value, and never by more than 10^-12 of the sum. A cell loses the flag when an earlier addition moves past it. So the chain is as short as before.

We played 3,000 histories in which three versions take turns on a sum that starts on a whole unit or a hair from one. A write read wrongly in 789, and in 23 the sum itself lost or gained a unit, as when 312.37 read as 31,236 cents. Now neither happens in any of them.

An earlier attempt kept such additions apart, and left a cell for nearly every write: 49 after 53 turns. To move the fractions of the usual merge still lost a unit in some histories, and always to add in the fractions lost one in a finer int.

**Test.** `TestAnAdditionToAnIntReadsAsWrittenOverFractionsThatRound` and `TestAdditionsInTurnToASumInFractionsReadAsWritten` in `model/lens/sums_test.go`, and the story "a sum in fractions that two versions count in whole units" in `spec/vectors/lenses/contests.yaml`. Go, TypeScript and the reference play `FractionsHistory`.

**Cost.** A cell has one more flag, and the SDK's core passes 133,000 bytes. If such a cell does not read as written, reading it runs the lenses up to 28 more times. Figures above 2^32 are left as they were. A write that has missed another, or [is on top of any but an informed one](int-on-top-reads-one-off.md), is promised no exact reading, and a lens that truncates may still show it one off.
The fractions after a write on top may now differ in their last digit from those after one that is not, as in one of 3,000 histories, and law 9 says so. Nodes and devices must upgrade together.

**Review.** We played 38,400 additions to sums of money in cents, tens of cents, quarters and whole units against exact arithmetic, in turn, in races and on top of rejected edits, with informed cells and without. With them, fewer writes read wrongly (14 against 112) and fewer sums
were a unit off (367 readings against 1,258). The others stayed within about 10^-15 of the true figure either way, about as many were exact, and the records had as many cells. So the fix makes ordinary figures better. But [a cent could still be lost](addition-in-cents-loses-one.md), which is now fixed,
and [a write on top can read one off](int-on-top-reads-one-off.md).
