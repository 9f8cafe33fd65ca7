# The count of applied edits jumped by 2^64

**How it showed.** `shapeshift_device_edits_total{status="applied"}` leapt seconds into a storm.

**Cause.** A run that was decided only in part added its rejections and none of its edits, and the one was subtracted from the other without a sign.

**Fix.** Only runs that are decided are counted.

**Test.** `TestTheCountOfAppliedEditsNeverUnderflows` in `internal/edge/gateway/metrics_test.go`.

**Cost.** None.

**Review.** The test was seen to fail when the rejections of an undecided run are counted.
