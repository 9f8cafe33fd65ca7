# When every disk stalled at once, two nodes were handed all the shards

**Found by** `make bench-zones`, whose six nodes share one disk.

**How it showed.** The disk stalled for about a second. Two nodes then led all 32 shards, which they had not warmed.

**Cause.** A leader whose fsync took over a second gave its shards to a follower whose own had not, even once the stall was over. Those two nodes had stalled a moment less than the others.

**Fix.** A leader gives a shard away for that reason only while its disk is still stalled. When disks stall together, no follower can then keep up any better.

**Test.** `TestALeaderGivesUpItsShardOnlyWhileItsDiskIsStalled` in `internal/replication/replica`.
