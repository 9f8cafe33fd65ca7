# One writer's value stopped the PostgreSQL sink for every space

**How it showed.** An entity's key of 4,000 characters did not fit in PostgreSQL's index, and a form of 400 short answers did not fit in a page. The
sink exited, and did so again at each start.

**Cause.** Any error about data or a limit was final for the whole sink.

**Fix.** The sink finds the records that PostgreSQL refuses by trial, removes their rows, and writes all the rest. It names their space and holds
`as_of` back until they are changed to fit or deleted. The space's stored cursor makes the next run find them again.

**Test.** `TestARecordThatPostgreSQLRefusesStopsNoOther` in `internal/ops/sink/limits_test.go`.

**Cost.** Such a record had no row, until [the tables were changed to hold it](sink-has-no-row-for-a-long-id-or-a-wide-record.md). Finding one takes a few transactions that are rolled back, and each start copies its space again.

**Review.** The test was seen to fail with the fix disabled. The same long keys also broke paging over HTTP: see
[page-ends-at-a-key-too-long-to-ask-for](page-ends-at-a-key-too-long-to-ask-for.md).
