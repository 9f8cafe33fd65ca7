# An erased photo stayed in an adopted store

**Found by** an independent test of backups.

**How it showed.** A photo was uploaded after a backup. The restored cluster adopted the store, and the tablet uploaded the photo again. The erasure of its job removed only the second copy.

**Cause.** A copy is found only by its row, and the restore had lost the row of the first.

**Fix.** An erasure lists the store's copies of the hash, and deletes each for which no space has a row. Deleting every such copy at the restore would have been simpler, but some are the only copy of a photo that an operator could still rescue. The new read between nodes is behind a gate of node protocol 20, so during an upgrade those copies wait until every node has it.

**Test.** `TestAnErasureTakesACopyThatHasNoRowAndSparesAnotherSpaces` in [chores_test.go](../../internal/edge/files/chores_test.go).

**Cost.** Two listings of the store for each erased file. If it has other copies, every shard reads one row of each space that has files.
