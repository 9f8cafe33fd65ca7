# `migrate impact` left out a field that only retired versions also had

**How it showed.** Version 3 restored `fax`, which only the retired version 1 also had. Nothing said that a rollback would put its
values out of sight.

**Cause.** Retired versions were counted as being in use.

**Fix.** They are left out.

**Test.** `TestAnImpactHasTheFieldsThatOnlyRetiredVersionsShare` in `internal/edge/api/lifecycle_test.go`.

**Cost.** None.

**Review.** Without the fix, the test fails. With two older versions that have the field under different names, it was listed only once both were retired.
