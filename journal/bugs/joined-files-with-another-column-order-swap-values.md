# Joined files with columns in another order had their values swapped

**Found by** an independent test of the back office.

**How it showed.** The second header became a record, and the rows below it had titles for addresses.

**Cause.** Only an exact repeat of the header was recognised.

**Fix.** A row most of whose cells name columns stops the import before it writes, unless it is the same header in another spelling.

**Test.** `TestAnAmbiguousFileStopsTheImportBeforeItWrites` in `internal/ops/cli/import_test.go`.

**Cost.** Each cell is compared with the headings.
