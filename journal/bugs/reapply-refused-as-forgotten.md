# An admin could not apply edits again once the retention had passed

**How it showed.** A retention after an admin's first "apply again" in a space, every further one of an HTTP edit got 422, as too old.

**Cause.** Each request is a launch of one device, and was taken for a possible repeat of a forgotten launch.

**Fix.** That test is skipped for an edit that is applied again, since the kept edit itself says whether that has been done.

**Test.** `TestAnAdminCanApplyAnEditAgainLongAfterTheLastTime` in `internal/shard/space/again_test.go`.

**Cost.** None.

**Review.** With an admin's repeat checked as a device's edit is, the test fails. Nothing else was run against it.
