# An unchanged file blanked a computed field on its second night

**Found by** an independent test of the connectors.

**How it showed.** A file with an empty column gave the formula's value at first. The same file then failed, and `--upsert` wrote null.

**Cause.** An empty cell was compared with the field's constant default.

**Fix.** An empty cell leaves the field alone while its history shows that nobody has written it. Always leaving it alone was simpler, but then a file could never take back a value of its own.

**Test.** `TestAnEmptyCellLeavesAFieldToItsFormula` in `internal/ops/cli`, which failed without the fix.

**Cost.** One more request for each such record.
