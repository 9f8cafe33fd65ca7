# A comparison waits for the WAL of an open transaction

**Who found it.** An independent test of [the fix for a rewritten table](source-stalls-after-a-table-is-rewritten.md), by a model, when a new test took 17 to 24 s.

**How it showed.** On a quiet server with one open transaction that had written, the source stood still for some 20 s after it said that it was copying.

**The cause.** The copy reads the slot up to its snapshot, in search of a `TRUNCATE`. PostgreSQL had flushed the WAL to the end of a page, in the middle of that transaction's last record. The reader waited for the rest, which only the next commit or a background process would flush.

**The fix** is in `takeOrdinarySnapshot`. The source commits an empty message after the snapshot, which flushes all that precedes it. It costs one commit for each comparison.

**The test** is `TestARewriteAfterAnOrdinarySnapshotDeletesNothing`. It asserts that commit, and no speed.

**Review.** A model that had not written this only read it, and found nothing wrong. Its test gained an assertion and lost none.
