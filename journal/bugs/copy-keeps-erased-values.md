# A slow copy of a shard keeps erased values past the hour

**How it showed.** By reading, and then in a test. A node that sends a shard keeps its store's tables as they were when the copy began, for all of its shards. The receiver has the values too, and so may the leader's log. A backup does the same to the node that sends it.

**Cause.** A copy is of one moment, and may take any time. At its slowest pace of 16 MiB/s it takes an hour for 56 GiB, but a slow link has no such bound.

**Fix.** None yet. It is only narrowed: the sender gives up a copy that has outlasted an erasure by a quarter of `--erase-within`, and the receiver begins again. The next copy is not given up, and nor is a backup.
To give up every such copy was tried. No copy then ended while erasures went on (`TestAShardIsCopiedThoughErasuresGoOn` failed), and any writer can cause one with a late edit. A shard that is never repaired loses acknowledged edits at a later failure, which is worse.
A whole fix needs copies that can go on from a later moment, space by space.

**Test.** `TestASecondCopyDoesNotKeepErasedValuesEither` in `internal/shard/space/known_test.go` is expected to fail. `TestACopyThatKeepsErasedValuesTooLongIsGivenUp` in `internal/shard/space/erase_test.go` shows what is fixed.

**Cost.** A copy that takes over 15 minutes may be made again, once for each replica that it comes from.
