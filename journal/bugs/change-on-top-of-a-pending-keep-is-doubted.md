# A change to an item that a pending keep had brought back had a needless doubt

**Found by** a longer run of random histories, on three seeds.

**How it showed.** Bo kept a removed item, and ticked it before his keep had a verdict. The tick had a conflict with itself.

**Cause.** His device showed the conflict's copy of the item, which was in a coarser form. So his base had a text that the item had never held, and its label was shared with another. The server took it for a stranger.

**Fix.** An item is no stranger to an author whose own pending keep had shown it.

**Test.** Seeds 7000178, 7000337 and 7002860 in `TestLawsOnSeedsThatHaveFailed`.

**Cost.** None.
