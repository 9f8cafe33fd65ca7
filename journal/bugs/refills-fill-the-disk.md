# A node that returned with a disk 60% full filled it with copies, and never caught up

**How it showed.** All of its replicas asked for a copy at once, and each kept its old data meanwhile. The disk filled before any copy ended, and they all waited for space.

**Cause.** Nothing limited the copies that a node received, and their writes waited for space for ever.

**Fix.** A node replaces two states at a time. A copy that runs out of room fails and frees its files, and the next try deletes the old state first.

**Test.** `TestANodeThatReturnsReplacesOnlyAFewStatesAtOnce` and `TestAStateThatLeavesNoRoomForItsCopyIsDeletedFirst` in `internal/replication/cluster/stalls_test.go`.

**Cost.** A node that is far behind catches up on at most 20 shards a second.

**Review.** The first test fails without the limit, and the second if the old state is kept.
