# An import dropped a new row that differed only in an ignored column

**Found by** an independent test of the fixes to imports.

**How it showed.** Tuesday's file had ticket 1002, with the values of Monday's 1001. With `--ignore ticket` it was "already there", and the import succeeded.

**Cause.** A first fix for [doubled records](ignored-column-doubles-imported-records.md) had left ignored columns out of the ids that an import makes.

**Fix.** That was undone. Such a row is bad until `--twins` says what it means.

**Test.** `TestRowsThatDifferInAnIgnoredColumnAreTwoRecords` in `internal/ops/cli`.
