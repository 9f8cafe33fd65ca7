# A changed file succeeded if its record had been deleted

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** Without `--upsert`, the row counted as already there.

**Cause.** `seekAbsent` compared only an upsert's row with its base.

**Fix.** It compares both.

**Test.** `TestAChangedFileFailsIfItsRecordIsDeleted` in internal/ops/cli.

**Cost.** One more request for each row of a deleted record.
