# A history that was read in pages listed one conflict several times

**How it showed.** A record had one conflict between a delete and a rejected edit. Its history, in pages of one, gave it four times.

**Cause.** Pages go by the position of the later edit, but were cut by that of the winner. A delete that wins is the earlier of the two.

**Fix.** Pages are cut by the later position.

**Test.** `TestAHistoryInPagesListsARejectedEditsConflictOnce` in `internal/edge/api/read_test.go`.

**Cost.** None.

**Review.** After random edits, moves and erasures, histories, conflicts and rejections were read one to a page and compared with a single page.
Conflicts and rejections agreed, and `earlier` did not: see [history-repeats-what-a-record-brought](history-repeats-what-a-record-brought.md). In one
run, the `overwritten` of a record's earlier departure was shorter when paged, which was left as it is.
