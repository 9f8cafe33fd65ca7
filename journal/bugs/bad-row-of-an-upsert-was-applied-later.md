# A bad row of an upsert was applied once a rule was mended

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** A spoilt row was reported and corrected. Later its price of 0 was applied.

**Cause.** Only requests that create were never held.

**Fix.** No edit of an import is held for a rule, whichever release sent it.

**Test.** `TestAnUpsertThatARuleCannotJudgeIsNotHeld` in internal/ops/cli.

**Cost.** None.
