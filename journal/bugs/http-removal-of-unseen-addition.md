# A removal over HTTP takes a colleague's unseen addition in silence

**How it showed.** In the promise check's run of clashes, with seed 8141 on one node and no faults, episode 134 lost a tag with no conflict. An HTTP writer and a device had both added it. The HTTP writer
then removed it, with a `base` and with a `seen` from before the device's addition. The same removal from a device is a conflict.

**Cause.** An HTTP write whose base is the field's value was stored as a plain cell, whatever its `seen`. But the second addition had not changed that value, and only a cell that merges looks at [who has added what](removal-drops-unseen-addition.md).

**Fix.** A write to a text or a set that has a cursor merges as a device's does. It is still a conflict only if two people have added the piece. The guide to HTTP names the exception.

**Test.** `TestToTakeBackOverHTTPWhatAColleagueHasAddedUnseenIsAConflict` in `model/lens/additions_test.go`.

**Cost.** Nodes and devices must upgrade together.

**Review.** With the fix taken out of TypeScript, no test failed. One in `js/client/test/lens-agreement.test.ts` now does. No random history of words had an HTTP writer, so `MixedWordsHistory` has one, and held edits, and both TypeScript and the reference play it. It found [a clash that is not told](clash-after-two-own-launches.md), which needs two launches of one device.
