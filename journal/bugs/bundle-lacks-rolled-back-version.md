# After a rollback, an app could be built that never opened

**How it showed.** Version 4 restored a field of the rolled-back version 2, started a new field from it, and removed it. An app
built from what `gen` wrote threw a `TypeError` at every launch, before it could connect, so its pending edits were stuck.

**Cause.** A bundle held a version's sources, and those leave out a formula's inputs from older rolled-back versions, and every
reference and join key that a formula goes through.

**Fix.** A bundle also holds the version of each slot that a formula reads or has a create write. The sources are unchanged, since
fingerprints hash them. Both SDKs read the same bundles.

**Test.** `TestABundleHasTheRolledBackVersionThatAFormulaReads` in `model/schema/catalog_test.go`.

**Cost.** None.

**Review.** With the sources alone, the test fails. Go could open the bundle of each of 956 versions, from 120 random histories with formulas and rollbacks.
