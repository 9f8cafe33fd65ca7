# A redaction that a quarantine had put off was not made on release

**How it showed.** A space was quarantined before a replica had redacted it. The erased value stayed in that replica's log until the next edit or restart.

**Cause.** The background work found the space in quarantine and left its queue, and nothing put it back.

**Fix.** A release queues whatever work is due.

**Test.** `TestARedactionThatAQuarantinePutOffIsMadeOnRelease` in `internal/shard/space/erase_test.go`.

**Cost.** None.

**Review.** With nothing queued by a release, the test fails. Nothing else was run against it.
