# To erase a job took the edits of another that had had its id

**How it showed.** One `pump-7` left a space, another moved in, and an admin erased the second. The first one's rejected edits lost their values, there and in the spaces that it had come from. So did those that were pending on a device.

**Cause.** A record had no identity but its id, so a space could not tell a namesake from the first record coming back.

**Fix.** A record gets an identity when it first moves, and takes it along. For each id, a space keeps which record had it until which position. An edit is for the record that had the id as far as its author had seen, and it is erased only with that one. An erasure names the identities when it goes back to earlier spaces, and tells devices which times to spare.

**Test.** `TestToEraseANamesakeThatHasMovedInSparesTheEarlierRecord` in `internal/shard/space/erase_test.go`. The model in `once_test.go` no longer excuses the case. It also demands that an erasure takes all of its job's kept edits, and no others. On devices, `TestAPendingEditOutlivesTheErasureOfANamesakeThatHasComeBack` in `client/erase_test.go`, and the same in `js/client/test/erasure.test.ts`.

**Cost.** A move carries one more number for each record, and writes one more row for it in both spaces. Those rows never expire.

**Review.** With every edit taken to be for the last record of its id, the test fails. Nothing else was run against it.
