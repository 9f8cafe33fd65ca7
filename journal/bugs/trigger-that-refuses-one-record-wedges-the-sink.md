# A trigger that refused one record made the sink restart for ever

**Found by** an independent test of the back office.

**How it showed.** After a plain `RAISE` for one record, the record beside it got no row, and `--once` never ended.

**Cause.** The error's class, P0, counted neither as a refused value nor as final.

**Fix.** An exception that a trigger raises counts as a refused value, whatever its code, unless that asks for another try. That first [cost rows](passing-trigger-error-deletes-rows-or-stops-the-sink.md) when the refusal was a passing one.

**Test.** [`TestARecordThatATriggerRefusesHoldsUpNoOther`](../../internal/ops/sink/settings_test.go).

**Cost.** None.
