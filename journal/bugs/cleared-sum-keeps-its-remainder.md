# Loose items come back after a sum was cleared, if the next writer has an edit pending

**How it showed.** In one of 1,800 random histories of a sum, a write on top of a pending edit left another version a remainder that it did not have with no edit pending.
Behind a lens that clamps, there were 29 items. Bo changed the boxes and then cleared them. Cy saw that and wrote 3 boxes, which made 41 items, and not 36.

**Cause.** Her write started from the null in Bo's cell, so the two became one cell, which cleared nothing.

**Fix.** A write never extends a clearing. One backlog that clears a sum and writes it again still counts as a single change, and keeps the loose items.

**Test.** `TestAWriteOnTopOfAClearedSumBringsBackNoRemainder` in `model/lens/sums_test.go`, and the story "but not a clearing, though the next write is on top of a pending edit" in `spec/vectors/lenses/contests.yaml`.

**Cost.** Nodes and devices must upgrade together.

**Review.** With the condition taken out, the test fails. A second reader ran the laws on 1,000 new histories of a sum, from seed 5100000, and none was broken. Go, TypeScript and the reference have the same condition, and agree on random histories.
