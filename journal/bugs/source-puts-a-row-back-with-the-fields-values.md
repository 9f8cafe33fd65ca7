# A row that is put back gets the field's values in columns that are not written back

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A technician changed a part's price, which is not written back. She deleted the part and undid that. Its row came back with her price in place of the database's.

**The cause.** `decideInsertion` in `internal/ops/source/decide.go` gave every mapped column the record's value, as for a new row.

**The fix.** A column that the removed row had, and that is not written back, gets its own value again.

**The test** is `TestARowIsPutBackWithItsOwnValuesInTheColumnsThatAreNotWrittenBack`. The fix costs nothing.

**A lead that did not hold.** By reading, the same function seemed to lose a change that the cluster had refused, if the child was deleted and restored before the retry. A test of that passed with no fix. The stream brings the source's own delete first, and the row is then put back as it was.
