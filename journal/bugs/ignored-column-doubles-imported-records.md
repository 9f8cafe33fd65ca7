# A change in an ignored column doubled every record of a file with no ids

**Found by** an independent test of imports.

**How it showed.** A column with the day of the export was ignored, and each day's import made all the records again.

**Cause.** Made ids take in the ignored columns, to tell rows apart.

**Fix.** Leaving those columns out of the id was tried, and undone: a second day's ticket, which differed only in its ignored number, was silently dropped. The file can mean either, so the row is now bad until `--twins` says which. The id of such a row begins with a hash of its other values, which finds its twin even after an edit or a delete.

With `--twins same`, ids leave the ignored columns out. An independent test showed that at first the same file was then doubled by `--twins new`. So every run now asks for that id too.

A twin that had moved away or been erased was at first not found, since a space lists no such ids. The import now asks for those by the hash with which they begin. A record that release 0.2 made has no such hash. It is found by [what was imported](../upsert-bases.md), and once it has moved or been erased, [new rows are refused](../known-bugs/imports.md).

**Test.** `TestAChangeInAnIgnoredColumnDoublesNoRecord` in `internal/ops/cli/import_again_test.go`. `TestRowsThatDifferInAnIgnoredColumnAreTwoRecords` guards against the wrong fix. `TestAChangeInAnIgnoredColumnBringsBackNoMovedOrErasedRecord` failed before the last part.

**Cost.** Such an import reads the collection, with its deleted records, and asks for two more ids and a hash for each row. In single runs of 50,000 rows, a first import went from 5.0 to 7.6 s, and a second from 3.0 to 7.8 s. A file that has only the day's new tickets needs `--twins new`.
