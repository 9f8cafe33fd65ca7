# With 2,048 shards on three nodes, one dead node stopped them all

**How it showed.** Within 25 s of a kill, no shard gave verdicts. `cluster status` took 10 s on the healthy cluster.

**Cause.** At every tick, each orphaned shard worked out its deputy from the whole map, on the loop that runs all of a node's replicas.

**Fix.** All of a node's deputies are worked out together, once for each map. The status also finds each replica by a binary search.

**Test.** `TestDeputiesAreWorkedOutOnceForEachMap` in `internal/replication/placement/leaders_test.go`.

**Cost.** None.

**Review.** The test was seen to fail when deputies are worked out at each call.
