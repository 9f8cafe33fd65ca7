# A collection that is made from over 64 MiB of other records could not be read

**How it showed.** A space had 70 MB of orders, so every read of its `customers` got 413, and the sink could not copy them. An HTTP write to an item
of an extracted array failed in the same way.

**Cause.** Such a collection has no index of its ids, so a read passes over all of its sources. It kept every record and every row until it ended, and
so had to be bounded by their size.

**Fix.** A pass now lets go of each record, and keeps only the rows that it wants: the next 8 MiB, or those with given ids, and any with which they
may share an id. A request [waits for a long pass](slow-composite-is-too-large.md).

**Test.** `TestACollectionThatIsMadeFromManyLargeRecordsCanBeReadAndWritten` in `internal/edge/api/large_composite_test.go`,
`TestACompositeIsTheSameInPartsAsWhole` in `model/lens/rows_test.go`, and `TestACollectionThatIsMadeFromManyLargeRecordsIsCopied` in
`internal/ops/sink/limits_test.go`.

**Cost.** Each page of such a collection still reads all of its sources, at its subject's expense. A page of a search can be
empty and have a `next`, as in other collections. On a busy machine, a page made from 560 MB of orders took 1.8 s and 52 MB of memory.

**Review.** The sink's test fails if a pass keeps its records, and that of parts if the prefixes of a key are dropped. The limit of 5 s was [a
bug](slow-composite-is-too-large.md). Of 4,000 random spaces whose ids look like marked ones, some [lost a row](marked-id-hides-a-row.md); parts now equal the whole
in all of them.
