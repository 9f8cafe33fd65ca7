# After a long stop, a follower removed all earlier points at once for a fresh erasure

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** The follower was down for over `--erase-within`, and a record was erased just before it came back. Its first round removed every earlier point.

**Cause.** An erasure was dated from when the point before it began.

**Fix.** A point notes the time of the first erasure that the point before it did not list, and later points carry that on, since thinning may remove it. If the earlier point had an unfinished erasure, the old date stays, so that no erased value outlives its deadline.

**Test.** `TestAnErasureInALongGapCountsFromItsOwnTime` in `internal/ops/backup`.

**Cost.** None.
