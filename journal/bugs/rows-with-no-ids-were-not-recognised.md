# Rows with no ids were imported twice after a column, a heading or a default changed

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** A field was added for an ignored column, that column was dropped, a heading followed its field's new name, or a rename came with a new default. An erased customer also came back once her ignored cell was filled.

**Cause.** Only a row with an ignored value got a marked id, twins were sought only in files with an ignored column, and only by the present version's mark.

**Fix.** Every made id has a mark, twins are always sought, and by the mark of each version's reading. A reading at an older version ignores the columns of later fields. Ids are still made from headings, since those of earlier releases must still be found: after a new heading the row is a twin, and is bad until `--twins` is given.

**Test.** `TestARowWithNoIDIsKnownWhateverBecomesOfItsColumns` and `TestATwinIsKnownAfterARenameAndANewDefault` in internal/ops/cli.

**Cost.** An import of rows with no ids reads the space's collection once. A row that release 0.3 or 0.4 imported with no ignored value has no mark.
