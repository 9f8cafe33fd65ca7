# An edit that was rejected before its record was made again outlives that record's erasure

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the review of [the fix for edits that name another identity](edit-by-another-name-outlives-erasure.md). A restore loses a job, so an edit to it is rejected and kept. A colleague's create then makes the job again, and it is erased.
The kept edit still had its values (P18), although a retry would have gone to that job.

**Cause.** A space lists a lost identity with the remade record only when it decides an edit that names it. This edit had been decided before there was such a record.

**Fix.** None yet for the device's own copy of the edit. The server's copy is now erased, since the redaction asks for each kept edit whether its record has been made again.
A device goes by the identities that the erasure lists, and that list is logged before the kept edits are read. Two ways are left to try: to read them first, or to list the identity when the edit is rejected.

**Test.** `TestAnEditThatWasKeptBeforeItsRecordWasRemadeIsErasedWithIt` in `internal/shard/space/identity_test.go`. `TestADeviceIsToldToEraseAnEditThatWasRejectedBeforeItsRecordWasRemade` in `known_test.go` beside it is expected to fail.

**Cost.** None.
