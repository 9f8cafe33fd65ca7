# A rollback's report left out values that a `convert` hides from older versions

**Found by** an independent test of the operator's tools.

**How it showed.** Version 2 made a boolean an enum of three values. Its rollback named no field, although a second try showed "fast" for an emergency.

**Cause.** The report knew only `enum` steps, and lenses with a hidden slot.

**Fix.** It sends the check's made-up values down through each `convert` and back, and names the fields of any that changes one.

**Test.** `TestARollbackNamesWhatOthersSeeInPart` in `internal/ops/check/impact_test.go`, which failed without the fix.

**Cost.** None.
