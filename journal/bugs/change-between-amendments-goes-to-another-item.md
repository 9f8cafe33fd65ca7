# A change that is made between two amendments goes to another item

**How it showed.** In a review of [the fix that caused it](two-amendments-send-a-change-to-another-item.md). Two lenses in a row converted the lengths of pipes that have no key, and both were wrong. The first was amended, and a new app then painted the pipe of 10,000 mm red.
Once the second had been amended, the pipe of 1,000 mm was red instead, with no conflict. It took no race. With the amendments in the other order, the change stayed on its pipe.

**Cause.** The write's base fitted the lenses that its author had, and partly fitted those from before the first amendment too. Each had one item that only it explained, and the tie went to the wrong one.
Nor could any one lens explain a base whose items had been entered behind different lenses.

**Fix.** If each value of the base is what some lens, present or former, makes of the item in the same place, the items are paired by their places. That is so whenever the author had missed nothing, so such a write no longer depends on a choice between lenses.
Otherwise the choice is made as before, and the merge is a conflict if another lens that may be the author's would put the change elsewhere (`model/threeway/amended.go`). The specification, Go, TypeScript and the reference agree.

**Test.** `TestAChangeBetweenAmendmentsStaysOnItsItem` in `model/lens/amended_test.go` amends three lenses in each order, while five versions edit pipes whose lengths differ by the very factor of the mistake. Without the fix, 179 of 1,800 histories with no race ended wrong, and 74 of 1,800 with races did so in silence.
With it, none of 9,000 does either. The story is in `spec/vectors/lenses/items.yaml`. Go agreed with TypeScript and with the reference on 500 of `lenstest.PipesHistory` each.

**Cost.** A cell of an amended array is aligned once more for each former lens that may be its author's. A racing write that two lenses explain in different ways is a conflict, even if the choice was right.

**Review.** We played 2,986 new racing histories of those pipes with the code before and after the fix. None that had ended right now ends wrong. Of the 127 that had ended wrong in silence, 97 are right, and 30 are conflicts.
The cost is real: 206 of the 1,530 that had been right with no conflict now have a needless one. With lengths that do not differ by the factor of the mistake, that happened once in 2,000 histories, and none ended wrong in silence. The reference agreed on 700 more histories of pipes. We did not try TypeScript.
