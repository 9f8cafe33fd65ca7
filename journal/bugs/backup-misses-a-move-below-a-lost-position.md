# After an unsafe recovery, a backup could lack a record that moved while it was taken

**How it showed.** One space had heard of a position in another that the cluster then lost. Three moves between them finished during a backup, in
spite of its hold, each between the copies of the two shards. The backup succeeded, and the last record was in neither space.

**Cause.** A backup copies a shard again if another has heard news of it. A space kept only the highest position that it had heard of, so news at a
lower one left no trace.

**Fix.** A space counts such news, and a backup looks at the count.

**Test.** `TestAMoveBelowALostPositionIsNotMissed` in `internal/ops/backup/moves_test.go`.

**Cost.** A space may have one more row, of an existing kind.

**Review.** The test fails if news in a later round is ignored. Nothing else was tried.
