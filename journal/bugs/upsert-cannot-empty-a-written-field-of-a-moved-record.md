# An upsert did not empty a written field of a record that had moved

**Found by** an independent test of the back office.

**How it showed.** The field had a formula. Its cell was empty, and the row was called "already there". Release 0.2 emptied it.

**Cause.** Only the events of the present space were searched for a write to the field.

**Fix.** Each reading of a history now begins with its `earlier` writes. By reasoning, that also covers a trimmed log.

**Test.** `TestAnUpsertGivesAFieldWithAFormulaTheValueOfItsRow` in `internal/ops/cli/import_upsert_test.go`.

**Cost.** None.
