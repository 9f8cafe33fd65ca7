# A rejected addition to a wrapped array took effect through the next edit

**Found by** an independent test of migrations and rollbacks.

**How it showed.** The inspectors were [Ana]. Sue added Xan in an edit that was refused, and then removed Ana. The job read [Xan], or still [Ana] if Xan had been put first.

**Cause.** The second write was cut into a first item and a rest, so the step that takes a rejected edit out of an array never saw the array.

**Fix.** It is that of [the removed inspector who came back](removed-inspector-comes-back-untold.md). The job now reads [].

**Test.** `TestACutWholeOnTopOfARejectedOneDropsNoPiece` in `model/resolve/cuts_test.go`.

**Cost.** None beyond that fix's.
