# An import overlooked a key that had gone from an item's map

**Found by** an independent test of the connectors.

**How it showed.** It said that the row was already there, and the key stayed.

**Cause.** The comparison passed over whatever a row left out at any depth, without knowing fields from keys.

**Fix.** It follows the schema's shape.

**Test.** `TestAnUpsertRemovesAKeyInsideAnItem` in `internal/ops/cli`, which failed without the fix.

**Cost.** None.
