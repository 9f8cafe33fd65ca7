# A second upsert of one file blanked a computed part of a split field

**Found by** an independent test of the back office.

**How it showed.** The file filled one part and left the other empty. The second run emptied the other.

**Cause.** A write to any slot of the field counted as a write to this part.

**Fix.** Only a write that sets this slot counts.

**Test.** `TestAnUpsertGivesAFieldWithAFormulaTheValueOfItsRow` in `internal/ops/cli/import_upsert_test.go`.

**Cost.** None.
