# An old app's new item reset the finer values of the others

**How it showed.** A new app marked a visit as an emergency, which old apps read as urgent. An old app added another visit, and the first became merely fast.

**Cause.** A `convert` inside an array had no memory, so each write of the array converted every item again.

**Fix.** The lens remembers both sides. An item keeps its former value unless the writer changed what that is converted from.

**Test.** "a conversion of items is coarser on one side" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript.

**Cost.** As for [bad-item-wipes-array](bad-item-wipes-array.md).

**Review.** Its vector fails on the first release, as it should. A device with pending edits from that release was tried against this one, and was [stranded by the new fingerprint](array-steps-change-fingerprints.md), which is fixed.
