# An array that had become a list lost its repeated values

**How it showed.** The readings were 5, 5, 7 and 5. One app added 7 and another 9, and the result was 5, 7 and 9, with no conflict.

**Cause.** For plain values, `alter` with `type: list` only gave the array the rule `set`, which keeps one of each value.

**Fix.** It gives a rule of its own, `list`, which counts equal values. If both sides remove a value that is repeated, they may not mean the same item, and that is a conflict.

**Test.** "two apps each add an item" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript.

**Cost.** Cells can name one more rule, and a version with that step has a new fingerprint.

**Review.** A device with pending edits from the first release was tried against this one, and was [stranded by the new fingerprint](array-steps-change-fingerprints.md), which is fixed.
