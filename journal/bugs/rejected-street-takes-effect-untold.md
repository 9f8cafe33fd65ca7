# A rejected street was stored by the next edit of its address

**Found by** an independent test of the fix for [shifted pieces](removed-inspector-comes-back-untold.md), which had caused it.

**How it showed.** An old app's change to the street was rejected. Its next edit only dropped the city, and the rejected street was stored, with no conflict.

**Cause.** To drop the city shifts the postcode, so the write stayed whole. Our own property test had excused any text that read as it was written.

**Fix.** Such a write has a conflict with itself, which offers the text as it was (`reportCarriedPieces` in `model/resolve/field/parts.go`). A piece that the rejected edit had only removed can still stay away in silence.

**Test.** `TestACutWholeOnTopOfARejectedOneDropsNoPiece` in `model/resolve/cuts_test.go` excuses a rejected piece only in a text that has more pieces than parts.

**Cost.** None was measured.
