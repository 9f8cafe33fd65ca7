# A slow page of changes was never answered if its own reads emptied the cache

**How it showed.** In a test. Each of a page's records fitted in the cache, but all of them together did not. Every request replayed a little and stopped, and the feed got no further.

**Cause.** A replay [stopped only if the cache had taken its progress](replay-never-ends-in-a-small-cache.md). The next request could push that out before it looked for it, and so could any other reader.

**Fix.** A replay notes where it has stopped, in a small cache of its own that holds no values. If the next request finds the note and not the progress, it replays to the end.

**Test.** `TestAReplayOfMoreRecordsThanTheCacheHoldsEnds` in `internal/edge/api/slow_page_test.go`.

**Cost.** Up to 1 MiB on each node. If the cache is too small, one request stops in vain before the next finishes.

**Review.** Its test fails without the fix. A second reader ran it five times each with 3, 16 and 24 records, 3 to 13 rounds and caches of 128 to 512 KiB. The feed always went on.
