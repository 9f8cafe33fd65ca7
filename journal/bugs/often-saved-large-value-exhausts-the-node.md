# A large value that was saved often exhausted the node

**Found by** an independent test at the documented limits.

**How it showed.** A program saved 900 KB to one field again and again, under two writer names. The node passed 4 GiB after about 180 saves, and again after a restart.

**Cause.** Nothing bounded one record's history or its conflicts, and a fold holds all of both several times.

**Fix.** A fold trims a history of over 48 MiB to half of that, and keeps its claims, as it does for a space that is over its limit. Conflicts hold work that exists nowhere else, so none is dropped. Once their values come to 32 MiB, a further large value for that record is rejected and kept. With one writer, 280 saves then peaked at 2.4 GB under a `GOMEMLIMIT` of 3.2 GiB. With rival writers, the 21st was rejected.

**Test.** [long_values_test.go](../../internal/shard/decide/long_values_test.go).

**Cost.** An amendment or a revert cannot reach the ops that were trimmed. A record whose conflicts are full takes large values only once some are settled. Conflicts over small values are still bounded only by the daily quotas.
