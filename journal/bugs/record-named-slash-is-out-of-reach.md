# A record whose id is `/` could not be read, moved or erased over HTTP

**How it showed.** A change named the record as stale, and the follower's read of it got 404, as if it were gone. An erasure of it got 404 too.

**Cause.** Go's router takes `%2F`, alone in its segment, for a trailing slash, which no wildcard matches.

**Fix.** The server routes that id under a stand-in that no id can equal.

**Test.** `TestARecordWhoseIDIsASlashCanBeReadAndErased` in `internal/edge/api/follower_test.go`.

**Cost.** None.

**Review.** Seventeen more odd ids, such as `..`, `//`, `a/../b`, `a/history`, a zero byte and 256 slashes, could each be read and erased.
