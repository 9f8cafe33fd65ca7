# The checker wanted a conflict for a value that had been replaced knowingly

**How it showed.** Seed 22 of the fault suite failed P12: neither of two devices told that an empty district had been overwritten unseen.

**Cause.** The devices were right. Ana's empty district made the postcode `-New`, which does not split into that district again. Bo saw that postcode and replaced it, by a write on top of a pending one, and the district became null.
Cy's later write met only Bo's values, and had its conflict with him. The reference takes such a write to supplant a part only if its base, when split, has the part's value. So it still held Ana to be the district's last writer.

**Fix.** The write also supplants a part that it changes if its base is the whole that the record held. Its author must still have seen the part's write. The recorded history's conflicts then pass.

**Test.** `TestAPartThatItsWholeHasReplacedKnowinglyIsNotLostAgain` in `lab/history/reference/conflicts_test.go`.

**Cost.** None.

**Review.** The test fails without the fix. P12 speaks of a write that supersedes one which its author had not seen. Ana's district was superseded by Bo, who had seen it, and Cy superseded only Bo. So the promise itself does not ask for the conflict.
We played 6,000 random stories of seven writes to that postcode and its parts through the reference, with and without the fix, and through the real translator. The fix dropped 50 of 9,115 required conflicts, and added none.
In none of the 50 did the record still have the loser's value when the winner came. The real translator reported all 9,115. We did not have the history of seed 22.
