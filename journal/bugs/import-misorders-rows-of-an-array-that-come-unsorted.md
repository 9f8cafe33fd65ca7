# An import misordered an array's items that came unsorted

**Found by** an independent test of the back office.

**How it showed.** The indexes 2, 1, 0 were stored as 1, 2, 0, with exit 0.

**Cause.** The server fits each index to the array as it is so far, and each write shifts the others.

**Fix.** Such rows wait until the end. The import works out each final array, and places every item behind the one that is to precede it. By reasoning, sorting alone fails when the file lacks some items.

**Test.** `TestRowsGiveAnArrayItsOrderHoweverTheyAreSorted` in `internal/ops/importer/law_test.go`.

**Cost.** Those rows are held in memory. Indexes that start at 1 or have gaps used to be stored as others, and now make their rows bad.
