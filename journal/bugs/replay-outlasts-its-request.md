# The work before a page of history or changes had no limit in time

**How it showed.** It was found by reading. A page in the middle of a log first replays its records up to there. With many slow merges that could
outlast the request, which got 503 while the node went on. Its result was kept for the next request, but a reader at another position replaced it.

**Cause.** A replay could not stop and go on later.

**Fix.** It stops after a quarter of the request's wait, and the node keeps how far it got, apart from what other readers keep. A stream of changes
then asks again by itself. A history answers 503, and the same request goes on from there.

**Test.** `TestASlowReplayIsDoneInSteps` in `internal/edge/api/slow_page_test.go`.

**Cost.** A page of history whose replay takes over 2.5 s now needs more than one request.

**Review.** With a cache smaller than the record, the steps [made no progress](replay-never-ends-in-a-small-cache.md).
