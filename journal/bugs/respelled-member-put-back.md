# A member that was put back under another spelling is removed by somebody who had not seen that

**How it showed.** A new version shows tags in capitals. Cy removed "GAS" there, and Ana put it back. Bo, who had an old app and had seen neither edit, removed "gas". It went, and Ana was not told, as she would have been with no lens.

**Cause.** Applying an edit runs no lens, so it cannot tell that "GAS" and "gas" are one member. It can only count: [a removal on top of a pending edit](rejected-words-taken-back.md) is a conflict if the remover's base has more members than the colleague started from. That count also misses a take-back if the same backlog has removed another member.

**Fix.** A removal stores a conflict with each unseen addition that a lens may spell otherwise, and that holds the added members. When it is read, the lens translates the removal, and the conflict is hidden unless one of them has gone.
We first applied the count to every removal, but that made a conflict of any race with a swap of two other members. [Words came later](respelled-word-written-anew.md).

**Test.** `TestToRemoveARespelledMemberThatWasPutBackIsAConflict` in `model/lens/additions_test.go`, and the stories "a set whose members a lens spells otherwise" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** Up to four more stored conflicts for such a removal. If it has missed more than four additions in other versions, the fourth conflict answers for the rest, so the remover is told but the wrong colleague may be. If the missed members take over 2 KiB and eight times the write, a conflict is shown without asking the lens.
Nodes and devices must upgrade together.

**Review.** With the fix taken out of TypeScript, its story fails. In 1,500 random histories, four tablets in both spellings added and removed one member, and a quarter of their edits were rejected. No addition went unseen and in silence.
From reading the code, a removal over HTTP is still not checked by the lens.
