# An unrelated erasure made the sink wipe a column of the database's owner

**Found by** a review of the admitted issues of release 0.4, by a model.

**How it showed.** A trigger froze an invoiced row. A technician changed that job, and another job of the space was erased. The sink deleted the frozen row and inserted it again, so its invoice number was null for good, and the next run succeeded.

**Cause.** `removeErased` deletes a refused row that may hold an erased value. It knows only the time of the space's last erasure, and assumed that the feed can bring back all that a row has.

**Fix.** A row with a value in a column that the sink does not write is never deleted while its record exists. It is reported like one that a trigger will not delete, and `as_of` stands still. Generated columns do not count. To ask the catalog whether an erasure can reach the collection was weighed and left: erasures also travel through arrays, shared values and formulas, and it would not protect the column where one does.

**Test.** `TestAnErasureNeverCostsARefusedRowTheOwnersColumn` and `TestAColumnThatIsEmptyOrGeneratedKeepsNoErasedItem` in internal/ops/sink.

**Cost.** Such a row keeps an erased value until its trigger lets the change through. The sink names it on every run.

**Review.** An independent test, by a model, found that the owner's column held, but that this cost broke the promise on erasures for any table with a filled column. [A later fix](owners-column-kept-an-erased-value-in-the-sink.md) keeps the column and removes the value.
