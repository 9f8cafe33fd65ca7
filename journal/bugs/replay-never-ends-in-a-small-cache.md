# With a small cache, a slow page of history was never answered

**How it showed.** A node's `--cache-bytes` was less than twice the size of a record. A page of its history whose replay took over 2.5 s got 503 each time.

**Cause.** The replay stopped, for the next request to go on from what it had left in the cache. The cache had dropped that at once.

**Fix.** A replay stops only if the cache has taken its progress.

**Test.** `TestAReplayThatTheCacheCannotHoldIsNotGivenUp` in `internal/edge/api/slow_page_test.go`.

**Cost.** None.

**Review.** With eight records that each fitted in the cache, [the page still never came](replay-progress-is-pushed-out.md). That fix has replaced this one, and this test fails without it.
