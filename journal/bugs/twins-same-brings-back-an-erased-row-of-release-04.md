# `--twins same` brings back an erased row that release 0.3 or 0.4 imported

**Who found it.** The model that fixed imports, in reading its own change. Another model wrote its script.

**How it showed.** A row with no id was imported while its ignored cell was empty, and its record was erased. Once that cell was filled, `--twins same` made the record again.

**The cause.** An erased record is known only by its id, which begins with a mark of the row's values. Those releases left the mark out unless an ignored cell was filled.

**The fix.** Such an id is a hash of the row without its ignored columns, and of its turn among equal rows. So the import works it out, asks the space for it, and takes what it finds for a twin like any other. See `bareIDs` in `internal/ops/importer`.

**The test** is `TestARowThatWasImportedWithEmptyIgnoredCellsIsNotMadeAgain` in `internal/ops/cli`.

**The cost.** A file with no ids and an ignored column asks for three marks for each row, in place of one.

**What is left.** Release 0.2 hashed the ignored cells too. Once those have changed and the record has been erased, neither the file nor the cluster has what went into the id, so no row can be known for its twin.
Without `--twins`, every new row is then bad. With `--twins same` it is imported, with a warning. To refuse it there too would stop all new rows for good after any erasure, since an id does not show which release made it.

**Review.** A model that had not written this agrees about erased records. The argument does not cover a record that has moved, whose values are still in its new space. An import could look there, if its token may. That has not been tried.

[A script](../../lab/open/admitted/twins-same-brings-back-an-erased-row-that-02-imported.mjs) shows the row of release 0.2 that is still made again.
