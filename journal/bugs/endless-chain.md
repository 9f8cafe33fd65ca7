# A chain of merges that nobody ends fills the quota of its record

**How it showed.** Two versions took turns on one value, and each write missed the one before. After about 3,500, the next such write was rejected as `quota_exceeded`, and kept.

**Cause.** A record keeps a merged write until later ones that missed nothing have replaced all that it could affect. That never happens if every write of the version that sees the whole value races. Nor does it if both versions see parts, and one part is never written.

**Fix.** None yet. None is possible while an amendment may give a lens any functions, and must then give what they would always have given. Some amendment reads every one of these cells ([the proof](../pruning.md#what-pruning-cannot-bound)), so no bounded record can hold them. To fold old cells into a value, on the server or by having a device write every part, would replace a rejection that keeps the work with a value that no amendment repairs. Ordinary use stays far away: ten years of ten edits a day, of which up to nine are behind, never leave 1,000 cells. One edit that sets the whole value, or every part, after a sync ends the chain, and the rejected edits can then be retried.

**Test.** `TestAChainThatNobodyEndsStaysWithinItsQuota` in `model/lens/known_test.go` is expected to fail. `TestYearsOfTurnsLeaveAChainFarBelowItsQuota` in `model/lens/survey_test.go` shows ordinary use.

**Cost.** None.
