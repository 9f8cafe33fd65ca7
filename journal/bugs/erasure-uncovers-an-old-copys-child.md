# A device showed a child without its job, once the job had moved and been erased

**Found by** the promise check, in two of 8,400 reads of one run. That run left no record, so we found this by reading, and it is not proved to be the same.

**How it showed.** A device's feed of one space lags. A photo is erased there, and its job moves to a second space, where it is erased too. The device hears only the second space, and shows the photo alone in the first. The same happened to any photo, if only a verdict had told the device that its job had moved on. It lasted until the feed caught up.

**Cause.** The job's outdated copy was all that hid the photo, and the erasure removed that copy at once.

**Fix.** In both clients an outdated copy loses its values at once, and stays until its own feed removes it. To let all of it wait would have kept erased values longer. To remove its children too would lose one that the lagging feed has yet to give to another job.

Our first guess was a regression in the rules for arrivals. But 10,000 random histories of [the SDK's test](../../js/client/test/orphans.test.ts) showed no such child, although half of them had erasures, and nor did 18,483 reads in three more runs of the promise check.

**Test.** The two stories at the end of that test, and `TestAnErasedChildDoesNotShowAloneWhereItsParentWas` in `client`. Each fails without the fix.

**Cost.** The job's id stays on the device for that long.

**Not ruled out.** A device might read a log while erased values are being taken out of it, and get a child's create but not its job's. That is only reasoned.
