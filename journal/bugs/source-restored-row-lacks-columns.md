# A row that write-back deleted came back without the database's own columns

**Found by** an independent test that played a utility's working days, by a model.

**How it showed.** A technician removed a part and brought it back. Its `invoice` was null.

**The cause.** The shadow had only the columns that fill fields.

**The fix.** The delete keeps the whole row in its shadow, as text by column, and the insert starts from that. An erasure drops it. A delete that would cascade to other rows is not made, and is listed.

**The test** is `TestARowThatWriteBackDeletedIsPutBackWhole`.

**The cost.** The source's schema keeps those rows. A child with dependent rows in a table that is not followed now keeps its row until somebody decides.
