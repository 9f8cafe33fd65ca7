# After one person took back a tag, another could remove a colleague's in silence

**How it showed.** Ana added the tag "gas" in one version. Cy added it in another and took it back, which rightly left Ana's. Bo, who had it only from a rejected edit, then removed it. It went, and Ana was not told.

**Cause.** Cy's removal ended [every share](late-undo-removes-addition.md) in the tag, although his two writes had become one cell that removed nothing.

**Fix.** Such a removal ends only its author's own share.

**Test.** `TestAnAdditionThatIsTakenBackAtOnceLeavesAColleaguesShare` in `model/lens/additions_test.go`.

**Cost.** None.

**Review.** In 3,000 random histories, four tablets in two versions added and took back one member, and a quarter of their edits were rejected. Half were behind a lens that respells it. No addition went unseen and in silence.

**Review.** The test fails without the fix. We played 6,000 random stories in two versions, in which Ana adds the tag while three others each add it and take it back once or twice, and half of their additions are rejected. In every one the tag stayed or Ana was told. That was in Go alone.
