# An unchanged row was bad on every night once its record or an item had left the space

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** One row listed a visit that had gone to another crew with another job. Another's record had gone where the token may not read.

**Cause.** The base went with the record.

**Fix.** `Imported` falls back on the copy that a space keeps of what has left it. A row is compared with that only if it cannot follow its record, since the copy lacks later imports.

**Test.** `TestAnUnchangedRowNeedNotFollowItsRecord` and `TestAnItemThatSomebodyHasMovedIsLeftWhereverItGoes` in internal/ops/cli.

**Cost.** Once that copy has expired the row is bad again, and says why.
