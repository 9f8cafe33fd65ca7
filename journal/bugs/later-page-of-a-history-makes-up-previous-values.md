# A later page of a history made up previous values

**Found by** an independent test of the HTTP API.

**How it showed.** Past the retention, a page that began after the record's creation gave an empty title as `previous`. A single page gave the real one.

**Cause.** The record's earlier state had expired, and what was left of it was shown as if it were whole.

**Fix.** An op that is marked `inexact` has no `previous`.

**Test.** [`TestALaterPageOfAnExpiredHistoryMakesUpNoPreviousValue`](../../internal/edge/api/read_test.go).

**Cost.** Such an op also loses the previous values that happened to be right.
