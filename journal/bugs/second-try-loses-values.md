# After a rollback, what only a lens's new side held could reach no later version

**How it showed.** Version 2 wrapped `lead` into `crew` and gave photos captions, and was rolled back. In version 3 a crew of three read as one, and the captions were empty. `restore` was refused, and the rollback's report named neither field.

**Cause.** No version could show a slot that a lens of another branch had introduced. To repeat the step makes new slots, which start from what the old side holds. The report counted a field as seen if any part of it was.

**Fix.** `restore` with `from` adopts the lenses that the field comes through, and hides the fields that they consume. The report names the fields that other versions see only in part. To repeat the step still starts afresh, which is what a second try wants if the lens was wrong.

**Test.** The stories "a second try takes over the lenses of the first" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play. `TestARollbackNamesWhatOthersSeeInPart` in `internal/ops/check/impact_test.go`.

**Cost.** A catalog in which a version adopts a lens is refused by older builds. `impact` has a new member, `partly`.

**Review.** Lenses were adopted with a partition, with a formula over the old field, after a rename, for one part of a split, and two in a row. A device and HTTP read the same values, and an old app's writes reached them.
