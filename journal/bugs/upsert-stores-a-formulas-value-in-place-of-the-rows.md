# An upsert left a formula's new value in place of the row's

**Found by** an independent test of the back office.

**How it showed.** A row changed a title and kept the label, which followed the title. The label became one that the row did not have.

**Cause.** The row was compared with the record as it was before the write.

**Fix.** A field that the row fills is also written if the edit changes something that its formula reads. Writing every such field would have been simpler, but would end formulas that the row does not disturb. The seeded test over the cookbook then showed the same for a formula that reads other rows' records. Such fields are compared again once every row has been sent.

**Test.** `TestARowKeepsAValueWhoseFormulaReadsAnotherRow` and `TestAnUpsertGivesAFieldWithAFormulaTheValueOfItsRow` in `internal/ops/cli/import_upsert_test.go`.

**Cost.** Rows that fill a field of that second kind are held in memory, and their collection is read twice.
