# An upgrade stranded the pending edits of an app whose migrations had not changed

**How it showed.** A version had a `convert` inside an array, or made a list of plain values. A device made edits offline with the first release. Against a cluster that had
published the same files with this one, it was `held`. If the app was built again, all of its pending edits were rejected as `invalid`, even those to other fields.

**Cause.** The fixes for arrays gave such a convert two more slots, and such a list another rule. Both were hashed into the fingerprint of the version, and so of every later one.

**Fix.** The two memories are numbered after a version's other slots and are left out of its fingerprint, and the rule `list` is hashed as `set`. So every slot that an edit
can name has the number that it had. `publish` and `amend` now compare those two things themselves.

**Test.** `TestStepsOnArraysKeepTheirFingerprints` in `model/schema/migration/identity_test.go`. Its fingerprints are those that the first release printed.

**Cost.** None.

**Review.** The test fails if the memories are hashed, and if the rule `list` is. The risk of the fix is that two versions which differ now have one fingerprint, so it was attacked by [amendments](amendment-changes-array-cells.md), and no fault was found. No app that the first release had built was run.
