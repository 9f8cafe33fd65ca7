# A row that is put back gets the field's values in columns that are not written back

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A technician changed a part's price, which is not written back. She deleted the part and undid that. Its row came back with her price in place of the database's.

**The cause.** `decideInsertion` in `internal/ops/source/decide.go` gave every mapped column the record's value, as for a new row.

**The fix.** A column that the removed row had, and that is not written back, gets its own value again.

**The test** is `TestARowIsPutBackWithItsOwnValuesInTheColumnsThatAreNotWrittenBack`. The fix costs nothing.
