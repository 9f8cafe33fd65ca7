# A write takes its base from a pending edit that the device does not show

**How it showed.** In the promise check's run of restores, with seed 8121, an entity's sum was 62 where its additions came to 87, with no conflict. A restore had lost the first write to the entity.
A device's pending change to 25 then no longer showed, and the sum read 0. Its user wrote 5, and the log has that write with the base 25, so it subtracted 20.

**Cause.** An entity that was only implied showed no cells, although the device's pending edits had given it some. The next write first created the entity, and took its base from those cells.

**Fix.** An implied entity shows the device's pending writes, in the SDK and in the Go client. Any other record that is created again under its id did so already.

**Test.** "a pending write to an entity that a restore has lost still shows, and the next adds to it" in `js/client/test/operations.test.ts`. For the code by which the Go client reads an entity, there is `TestAnImpliedEntityShowsPendingWrites` in `model/lens/formula_test.go`.

**Cost.** None.

**Review.** Against a real node, in the SDK, we tried two pending writes, a relaunch, and a new order for the entity from either version, each followed by two more additions. The device showed the right sum throughout, and it was exact once the rejected writes had been retried.
The Go client was then tried in the same way, with and without a relaunch: a pending addition, a restore that lost the entity's record, and two more additions. It showed the right sum throughout.
At first the server's sum held a rejected addition too, because [a first write to an entity had no base](go-addition-to-an-entity-overwrites.md). With that fixed, all three were applied and the sum was exact.
