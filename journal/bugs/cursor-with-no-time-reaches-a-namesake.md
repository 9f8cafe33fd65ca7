# After a restore, an HTTP write whose cursor has no time changes a namesake

**How it showed.** By reading, and then in a test. A writer reads a job, or moves it. The cluster is restored, and another job has that id. The writer's edit, whose `seen` is a bare position or the cursor from the move's answer, changes the other job. Nobody is told.

**Cause.** [A lost cursor](http-write-to-a-lost-record-reaches-a-namesake.md) finds by its time where the two histories part. One that had no time, or was older than the log, counted as no cursor, and the write went by its id.

**Fix.** The answer to a move has whole cursors. A lost cursor that the log cannot place is good only up to its own position, and only up to the space's first restore point. A write to a record that has come since is rejected as `record_missing`, and kept.
[A bare position still cannot say](bare-position-hides-a-lost-namesake.md) that an id had changed hands in the history that was lost.

A single node also distrusts a cursor that is older than its log, with no restore. If an id has changed hands since that position, the write now reaches only the records that had come by then.

**Test.** The last six stories of `TestAnHTTPWriteWithALostCursorReachesNoNamesake` in `internal/ops/backup/moves_test.go`, and `TestAWriteWhoseCursorIsOlderThanTheLogReachesNoNamesake` in `internal/edge/api/move_test.go`.

**Cost.** Once a cluster has been restored or recovered, a writer that gives bare positions has its changes to newer records rejected, until it passes whole cursors or none. The feed already refuses such positions. A move takes two more reads.

**Review.** We looked for writers of our own that give bare positions. [The console was one](console-cannot-keep-after-a-restore.md), and is fixed. On a restored node, a position with the present epoch and no time was applied.
