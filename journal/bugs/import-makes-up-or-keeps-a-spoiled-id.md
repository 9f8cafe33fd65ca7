# An import made up a missing id, and kept spoiled ones

**Found by** an independent test of the connectors, and a probe of the back office.

**How it showed.** A row of NDJSON with no `id`, among rows with ids, got a made one. The number `3.0`, and the cells `#N/A` and `1E+15`, became ids. By reasoning, each would double its record once the file was corrected.

**Cause.** The checks on ids covered only the cells of a table, and only one way of rounding.

**Fix.** A new row with no id is bad if any row of its file has one, and so is a spoiled id. Numbers that all end in `.0` stop the import, as cells do.

**Test.** `internal/ops/cli/testdata/import.txtar`, and `TestNoPartOfABadRowBecomesARecord` in `internal/ops/cli/import_test.go`.

**Cost.** A file that mixes rows with and without ids must be split.
