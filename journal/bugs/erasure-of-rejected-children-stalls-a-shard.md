# To erase a record with very many rejected children held up its shard for seconds

**How it showed.** A writer sent 200,000 creates under a deleted folder, and an admin then erased the folder. Another group on that shard had an ack p99 of 1,953 ms (P17).

**Cause.** [A round](erasure-of-many-folders-crawls.md) was bounded only in the records that the space still had. All that had expired or had never been created went into the first.

**Fix.** One search takes both kinds, lowest first, until the round is full. The root is announced in the last round, since its conflicts may be all that names such a child.
The p99 was then 133 ms, and the slowest ack took 280 ms. Both runs had one node with one shard, 100 edits a second from the other group, and a load average of 40 to 80 on 32 cores.

**Test.** `TestAnErasureOfVeryManyRejectedChildrenGoesInRounds` in `internal/shard/space/erase_rounds_test.go`.

**Cost.** More rounds. Devices hear that the root is purged at once, and drop its conflicts and rejected edits only at the end.

**Review.** The test fails if a round has no bound. 8,192 rejected children were also tried in edits that were kept, as one chain, and under two deleted folders in the same edits, kept and not, with one folder erased two rounds before the other. Each time all were erased, no kept edit was left, and no round had over 3,341 records.
