# Totals above a footer became a record

**Found by** an independent test of the back office.

**How it showed.** "Total" and "Printed 9 Jan 2027" were imported.

**Cause.** Only the last row was checked.

**Fix.** Every row with no id of its own is checked, for subtotals too. A last row of one cell below an empty row also stops the import.

**Test.** `TestAnAmbiguousFileStopsTheImportBeforeItWrites` in `internal/ops/cli/import_test.go`.

**Cost.** A file in which such a row is a record needs `--keep-totals`.
