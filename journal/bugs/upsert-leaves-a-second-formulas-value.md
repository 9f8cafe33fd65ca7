# An upsert that wrote one formula's field left another's at the formula's value

**Found by** reading the importer.

**How it showed.** One field counted a group, and a second was computed from the first. Another row joined the group. The import wrote the first field back, which changed the second, and the same file then made one more update.

**Cause.** The last step, which writes fields that other rows have disturbed, did not look at the formulas that read those.

**Fix.** It writes them too, as a row's own edit does.

**Test.** `TestARowKeepsAValueWhoseFormulaReadsOneThatIsMended` in `internal/ops/cli/import_upsert_test.go`, which failed without the fix.

**Cost.** None.
