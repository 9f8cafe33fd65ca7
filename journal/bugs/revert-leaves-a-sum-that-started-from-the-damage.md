# A revert left a sum that had started from the script's damage

**Found by** an independent test of the operator's tools.

**How it showed.** A sum followed `hours * 60`. A script made 7 hours 999, and an increment of 2 then arrived. The revert put back the hours, left 59,942 minutes and succeeded. Release 0.2 gave 422.

**Cause.** An increment now starts from the formula's value when it arrives, and the revert looked only at fields that the script had written.

**Fix.** It also replays the sums whose formulas read those. It evaluates the formula as of the first increment, without the work that is undone.

**Test.** `TestASumThatStartedFromTheDamageStartsAgain` in `internal/ops/revert/hidden_damage_test.go`, which failed without the fix.

**Cost.** By reasoning, it still misses a formula that reads other records, and a first increment that came over HTTP, which may be a typed figure.
