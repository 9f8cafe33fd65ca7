# A trigger's passing refusal deleted a row, or stopped the sink

**Found by** an independent test of the fixes to the sinks.

**How it showed.** A trigger raised an exception for five seconds. The row of a job that was edited meanwhile was deleted, and stayed away. If the trigger guarded deletes too, the sink exited.

**Cause.** This came with [passing over what a trigger refuses](trigger-that-refuses-one-record-wedges-the-sink.md), which took every refusal to be as lasting as that of a value which is too long.

**Fix.** A change that a trigger refuses, be it a write or a removal, leaves the rows as they are. The sink starts again after 10 s, and copies the space again.

**Test.** [`TestATriggerThatRefusesForAWhileCostsNoRow`](../../internal/ops/sink/settings_test.go).

**Cost.** While a refusal lasts, the sink spends up to a tenth of its time copying that space again.
