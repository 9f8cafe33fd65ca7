# An old app's undo removed a colleague's addition, where only the new version merges the field

**How it showed.** A text of tags became a set. Bo added "urgent". Offline, Ana's old app added it too, and took it back. Bo's tag was gone, and he was not told.

**Cause.** The fix for [an undo that had no effect](last-write-after-undo.md) kept her two writes apart, because her own field has no `merge` setting. The second then removed the only copy.

**Fix.** Where rules merge all that a write contests, it is joined with its author's last, as if its own field had the rule.

**Test.** The story "to take back an addition leaves a colleague's, though only the other version has the rule" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** None.

**Review.** With the two writes kept apart in Go, the vector fails. Random backlogs with rejected edits showed that to join them [can leave a word that was cut](word-cut-again-stays.md).
