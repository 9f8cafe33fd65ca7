# After a rejected first item, an old app read no value although the array had one

**Found by** a random test of what saves mean.

**How it showed.** After a `wrap`, [Al] was rejected, and [Al, Bo] on top of it was applied. The array read [Bo], but the side with one value read null.

**Cause.** The write was cut by position, so it only added Bo to the rest.

**Fix.** Such a write stays whole, and leaves out the rejected item as any array does.

**Test.** [The test](../../lab/bugs/rejected-first-item-leaves-a-gap.test.js) uses a real device.

**Cost.** None.
