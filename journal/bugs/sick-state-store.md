# A leader whose state store was stuck kept its shards

**How it showed.** The tables of one node could not be synced, made or read, while its log still worked. It stayed ready and kept leading, its shards gave no verdict, and it logged 300 MB in 90 s. A lost sector failed reads until the next scrub.

**Cause.** Only the log was watched. Pebble tries a failed flush again for ever, and a leader did not ask whether its entries were being applied.

**Fix.** A replica that has left a committed entry unapplied for 3 s leads only if no other can, and requests that wait on it follow the new leader. The node stops when any file cannot be made, written or synced, or a call of the disk hangs for 60 s. A read that meets a lost sector has the replica rebuilt.

**Test.** `TestALeaderWhoseStateIsStuckTransfersLeadership` in `internal/replication/cluster/history_test.go`, `TestADiskThatStopsWorkingStopsTheNode` in `internal/node/watched_test.go`, and `TestAReadTakesAnUnreadableSectorForDamage` in `internal/shard/space/damage_test.go`. `TestANodeWhoseStoreCannotBeWrittenStops` in `internal/node/fault_test.go` has a whole node.

**Cost.** Two atomic additions for each call of the disk.

**Review.** Each of the three tests was seen to fail with its part of the fix taken out. The places that make files on the watched disk were read for an error that a client could cause, and none was found.
