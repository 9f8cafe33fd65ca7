# A slow copy of a shard keeps erased values past the hour

**How it showed.** By reading, and then in a test. A node that sends a shard keeps its store's tables as they were when the copy began, for all of its shards. The receiver has the values too, and so may the leader's log. [A backup did the same](backup-keeps-erased-values.md).

**Cause.** A copy was of one moment, and may take any time. At its slowest pace of 16 MiB/s it takes an hour for 56 GiB, but a slow link has no such bound.

**Fix.** None yet for a shard that changes nearly as fast as it can be sent. For any other, a copy that has outlasted an erasure by a quarter of `--erase-within` goes on from a later state. The sender compares the two states,
sends the rows that differ among those that it has sent, and lets go of the older. The receiver merges them into its files, and the leader drops the entries from before the later state.

The old values stay while the changes are sent, and a copy sends as much again that is new before it moves on once more. So they outlast the hour if the changes of one pass take over about a quarter of an hour to send.
Without that rule no copy of such a shard ends while erasures go on (`TestAShardIsCopiedThoughErasuresGoOn` fails), and any writer can cause one with a late edit. To give such copies up was tried too, and failed the same test.
A shard that is never repaired loses acknowledged edits at a later failure, which is worse. A whole fix needs a receiver that applies the log to the spaces that it has so far, and one command can decide edits to several.

**Test.** `TestACopyOfAShardThatChangesFasterThanItIsSentKeepsNoErasedValues` in `internal/shard/space/known_test.go` is expected to fail. What is fixed is shown by `internal/shard/space/transfer_test.go`, and by
`TestACopyGoesOnFromALaterStateAndTheLeaderLetsGoOfWhatIsOlder` in `internal/replication/cluster/stalls_test.go`.

**Cost.** The peers' protocol changes. A copy of over 15 minutes reads again what it has sent, and may send up to about three times as much.

**Review.** The first mend gave up one copy, and let the next keep the values. It was replaced by the design above. On three nodes with `--erase-within 6s`, a shard of 600 MB was copied while edits and erasures went on. The copy went on from five later states and ended, and the scrub then compared 24 of its spaces with no mismatch.
