# Joined files with columns in another order had their values swapped

**Found by** an independent test of the back office.

**How it showed.** The second header became a record, and the rows below it had titles for addresses.

**Cause.** Only an exact repeat of the header was recognised.

**Fix.** A row whose cells name columns stops the import before it writes, unless it is the same header in another spelling. At first it was enough that most cells did, and an independent test showed that this refused the record `q2,title,Name` with no way out. Now they must include `id`, or be as many as the header has, and `--keep-totals` lets such a row in.

**Test.** `TestAnAmbiguousFileStopsTheImportBeforeItWrites` in `internal/ops/cli/import_test.go`.

**Cost.** Each cell is compared with the headings.
