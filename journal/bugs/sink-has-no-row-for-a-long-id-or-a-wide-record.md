# A record with a long id, or with many fields, had no row in PostgreSQL

**How it showed.** A customer whose name was 10,000 characters, or a form with 400 short answers, was missing from the sink's tables. The sink named
the space and held `as_of` back for as long as the record existed.

**Cause.** An entry of an index holds 2,700 bytes, and the id was in the primary key. A row holds 8 KB, and PostgreSQL moves only values of over 24
bytes out of it.

**Fix.** Where ids come from values, the table keeps the whole id, and its unique index has the id's SHA-256 hash. A collection of over 250 columns is
stored in several tables, which a view of its name joins. A record is now refused only by an index that the database's owner has added.

**Test.** `TestARecordWithALongIDHasARow`, `TestARecordWithManyFieldsHasARow` and `TestTablesOfAnEarlierLayoutAreRefusedAndKept` in
`internal/ops/sink/limits_test.go`.

**Cost.** The tables of shared-value and array collections have no primary key, and one more index. The sink refuses a schema in which an earlier
release made such a table, or a wide one, and leaves it as it is.

**Review.** The tests of wide rows and of the earlier layout fail without their halves of the fix. The extremes of every type of value were stored. An index could
[take a table's name](sink-index-takes-a-tables-name.md). An array whose items have 1,700 fields stops the sink before it writes anything, since no view can have so
many columns.
