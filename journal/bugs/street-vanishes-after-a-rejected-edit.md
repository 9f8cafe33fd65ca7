# A street vanished from a split address after a rejected edit

**Found by** an independent test of migrations and rollbacks.

**How it showed.** The address was "5 High St, York". Ana put "Flat 2" before it in an edit that was refused, and then corrected that to "Flat 3". It read "Flat 3, York", with no conflict.

**Cause.** By position, her change was "the street goes from Flat 2 to Flat 3". The check for sliding text counted separators only inside that one part.

**Fix.** It is that of [the removed inspector who came back](removed-inspector-comes-back-untold.md). The address is now what she wrote, as it is where no lens cuts it.

**Test.** `TestACutWholeOnTopOfARejectedOneDropsNoPiece` in `model/resolve/cuts_test.go`.

**Cost.** None beyond that fix's.
