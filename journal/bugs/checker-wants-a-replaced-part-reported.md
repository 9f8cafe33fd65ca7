# The checker wanted a conflict for a value that had been replaced knowingly

**How it showed.** Seed 22 of the fault suite failed P12: neither of two devices told that an empty district had been overwritten unseen.

**Cause.** The devices were right. Ana's empty district made the postcode `-New`, which does not split into that district again. Bo saw that postcode and replaced it, by a write on top of a pending one, and the district became null.
Cy's later write met only Bo's values, and had its conflict with him. The reference takes such a write to supplant a part only if its base, when split, has the part's value. So it still held Ana to be the district's last writer.

**Fix.** The write also supplants a part that it changes if its base is the whole that the record held. Its author must still have seen the part's write. The recorded history's conflicts then pass.

**Test.** `TestAPartThatItsWholeHasReplacedKnowinglyIsNotLostAgain` in `lab/history/reference/conflicts_test.go`.

**Cost.** None.
