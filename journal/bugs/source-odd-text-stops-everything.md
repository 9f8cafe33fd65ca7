# One id, byte or long key stopped all of the source's work

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** An id with a NUL, or with a letter that the database lacks, stopped write-back. A byte with no character, even in a column that is not read, stopped the stream.

**The cause.** Ids and reasons went into the source's own tables as they were. PostgreSQL converted every published column to UTF-8, and failed the whole stream.

**The fix.** What the database cannot hold is escaped. Rows come in the database's encoding, and each cell that is used is converted alone. An id of over 1 KB is shortened with a hash, so that it fits an index and can be listed.

**The test** is `TestATextThatOneSideCannotHoldStopsNoOtherRow`.

**The cost.** In the EUC encodings PostgreSQL still converts, so a character with no Unicode stops the source with a message, until the row is mended.
