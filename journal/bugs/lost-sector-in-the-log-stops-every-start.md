# One unreadable sector makes a node exit at every start

**Found by** an independent test of replication.

**How it showed.** A read of one log file, or of the store's MANIFEST, failed with EIO on one node of three. The node exited at every start, although two sound copies were up. With noise in the same file, it recovered by itself.

**Cause.** Only a wrong checksum counted as damage at a start. A running node already took EIO for damage.

**Fix.** EIO from a read of the log, of the store or of the `NODE` file is damage. The node sets the first two aside and is refilled, unless it has the only copy, and writes the third anew. EIO from a write still stops it, since nothing then suggests that the stored data is bad.

**Test.** The two lost sectors of `TestHarmedDiskIsRefilled` in `internal/replication/cluster`, and `TestASectorThatCannotBeReadIsDamageButOneThatCannotBeWrittenIsNot` in `internal/replication/integrity`.

**Cost.** A passing EIO during a start now costs a refill.
