# A history that was read in pages listed one conflict several times

**How it showed.** A record had one conflict between a delete and a rejected edit. Its history, in pages of one, gave it four times.

**Cause.** Pages go by the position of the later edit, but were cut by that of the winner. A delete that wins is the earlier of the two.

**Fix.** Pages are cut by the later position.

**Test.** `TestAHistoryInPagesListsARejectedEditsConflictOnce` in `internal/edge/api/read_test.go`.

**Cost.** None.
