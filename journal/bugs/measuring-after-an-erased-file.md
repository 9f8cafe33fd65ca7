# After a file had been erased, a busy space took no more edits

**How it showed.** In the second audit, with erasures, every edit to some spaces got an internal error for as long as the run
lasted.

**Cause.** The log tells of an erased file by an op that has no table. Measuring a space for its quotas looked that table up, and
panicked. The mistake was old, but only large spaces had been measured in full. Since chains are bounded, so is any space that has
many merging writes.

**Fix.** A measurement passes over the ops that tell of erasures.

**Test.** `TestASpaceIsMeasuredAfterAFileHasBeenErased` in `internal/shard/space/quota_test.go`.

**Cost.** None.

**Review.** The test fails without the fix. To look for other ops that a measurement cannot read, we had every space measured after each KiB, over its whole log, and ran the tests of the HTTP API, of routing, of the sink and of the commands. Those have moves, forwarded edits, and erasures of records and fields. All passed.
