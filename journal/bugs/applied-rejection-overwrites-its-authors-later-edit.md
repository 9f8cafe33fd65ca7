# A rejected edit that an admin applied silently overwrote its writer's later one

**Found by** an independent test of the HTTP API.

**How it showed.** Monday's note was rejected, and Tuesday's was applied. An admin then applied Monday's, which replaced Tuesday's with no conflict.

**Cause.** A program's write with no base counted every edit of its writer as seen, even those with higher numbers.

**Fix.** It counts only those with lower numbers.

**Test.** [`TestStaleSavesOfListsAndRecords`](../../internal/edge/api/stale_saves_test.go).

**Cost.** None.
