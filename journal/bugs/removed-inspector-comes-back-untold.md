# An item that was removed from a wrapped array came back, and nobody was told

**Found by** an independent test of migrations and rollbacks.

**How it showed.** A job's inspectors, a wrapped array, were [Ana, Bo, Cy]. Sue removed Bo, and Tom, who had not seen that, removed Ana. The job read [Bo, Cy], with no conflict. Racing saves of [Cy, Bo] and [Ana, Cy] over [Ana, Bo] gave [Cy, Cy].

**Cause.** The resolver cut every write by position. Tom's became "the first is Bo" and "the rest is [Cy]". The rest was [Cy] already, so nothing clashed, and Sue's claim on it seemed to stand.

**Fix.** `parts` in `model/resolve/field/parts.go` decides before it cuts. A write stays whole if a piece has changed parts between its base and its value or the present one. A claim now says whether its author wrote the whole, and such an author loses the whole to a write that stays whole.

Three wider rules failed. To end every claim under any write that stays whole broke the law that losers are told, because a write also stays whole when a lens fails on one part. To treat every change of order as a shift broke the laws twice: small figures swap by chance, and a base that was read through a lens with swapped parts must be taken by position. So a swap counts only in a race, and only in a text that has letters. A rejected swap therefore still leaves a trace, which `TestARejectedSwapOfPartsLeavesNoTrace` shows.

**Test.** `model/resolve/cuts_test.go` plays every pair of small changes to a wrap, an unwrap, a split and a merge: as two wholes, as a whole and a part, and one on top of the other's rejection. It reported 988 cases before the fix. The audit's judge had demanded a cut by position even after a shift, and now accepts a whole write there.

**Cost.** A race in which one side shifts pieces is now a conflict, as it is for a field that was never cut. A stored claim has one more flag, which older nodes ignore.
