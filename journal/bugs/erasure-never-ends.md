# One invalid edit made a record's erasure go on for ever

**How it showed.** A rejected edit created a child whose id was not UTF-8. Erasing the parent answered 503, and its values stayed.

**Cause.** The plan took children from rejected edits, unchecked. It travels as JSON, which changed the id, so the child was never found to be done.

**Fix.** An id that no record can have is never planned, reserved or logged. The ops that use it are dropped with their parent.

**Test.** `TestAnErasureEndsThoughARejectedEditGaveItsRecordAChildWithNoProperID` in `internal/shard/space/erase_files_test.go`.

**Cost.** None.

**Review.** With an improper id planned as any other, the test fails. Nothing else was run against it.
