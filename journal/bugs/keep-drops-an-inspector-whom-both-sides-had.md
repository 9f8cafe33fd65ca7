# To keep a side of a wrapped array dropped an item that both sides had

**Found by** an independent test of migrations and rollbacks.

**How it showed.** The inspectors were [Ana]. Sue saved [Ana, Bo], and Tom saved [Cy, Ana]. When Sue kept her side, the job read [Cy, Bo].

**Cause.** Sue's claim was on the rest of the array, and that alone was her lost side. The keep put it behind Tom's first item.

**Fix.** It is that of [the removed inspector who came back](removed-inspector-comes-back-untold.md). Her lost side is now [Ana, Bo].

**Test.** `TestRacingWritesOfACutWholeDropAndDoubleNoPiece` in `model/resolve/cuts_test.go`.

**Cost.** None beyond that fix's.
