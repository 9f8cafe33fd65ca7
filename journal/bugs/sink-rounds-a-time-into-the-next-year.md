# The sink stored the last instant of a year as the first of the next

**Found by** an independent test against PostgreSQL.

**How it showed.** 23:59:59.9999999 became midnight.

**Cause.** PostgreSQL rounds to the microsecond.

**Fix.** The sink cuts the further digits off.

**Test.** `TestATimeIsNotRoundedIntoTheNextYear` in `internal/ops/sink`, which failed without the fix.

**Cost.** None.
