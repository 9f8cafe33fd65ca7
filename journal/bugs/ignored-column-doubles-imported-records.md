# A change in an ignored column doubles every record of a file with no ids

**Found by** an independent test of imports.

**How it showed.** A column with the day of the export was ignored, and each day's import made all the records again.

**Cause.** Made ids take in the ignored columns, to tell rows apart.

**Fix.** **It is still open.** Leaving those columns out of the id was tried, and undone. An independent test of that change showed worse: a second day's ticket, which differed only in its ignored number, was silently dropped. The file can mean either, so the import should stop and ask. That needs a way to find a record by its values, deleted ones included, and there is none.

**Test.** `internal/ops/cli/import_known_test.go` is expected to fail. `TestRowsThatDifferInAnIgnoredColumnAreTwoRecords` guards against the wrong fix.

**Cost.** None.
