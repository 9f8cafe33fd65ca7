# A device that does not remember a departure lets its create merge with that of the record which left

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** It was reasoned while fixing [the case in which it does remember](unacknowledged-create-takes-a-namesakes-edits.md). Two creates of one id are applied, with a move between them, and neither device hears its verdict. A restore loses all three steps. Both creates are sent again, and make one record.

**Cause.** Only the second create can say that its record is a successor. Its device remembers the last 1,000 departures. It knows nothing of a record that came and went before its first download, or between two.

**Fix.** None yet. Both clients were given that memory, which closes the other cases. A device that never had the first record sends just what it would if neither create had ever been applied. That is an ordinary race, whose creates must merge, and the restored space has nothing else to go by.

**Test.** `TestASuccessorWhoseAuthorNeverHadTheFirstRecordStaysApartFromIt` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** None.
