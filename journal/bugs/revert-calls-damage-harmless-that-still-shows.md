# A revert succeeded with the script's title still on show

**Found by** an independent test of the operator's tools.

**How it showed.** A program had saved the whole record back, with that title. This came with [the rule that a revert fails if damage remains](incomplete-revert-succeeds.md).

**Cause.** Any later write of a plain value was taken to have replaced the damage.

**Fix.** It must also differ from what the script wrote.

**Test.** `TestASummaryCountsWhatMayStillShowOfTheScriptsWork` in `internal/ops/revert`. It failed without the fix.

**Cost.** None.
