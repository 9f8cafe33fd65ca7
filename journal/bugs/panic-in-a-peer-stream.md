# A panic while serving a stream to another node stopped the whole node

**How it showed.** By reading: a mistake such as a nil pointer failed only a call between nodes, but ended the process in a feed, a backup or a copy of a shard. No input that causes one is known.

**Cause.** Only the handlers of calls recovered from a panic.

**Fix.** Those of streams do too. The stream breaks, so that the other end does not take what it has received for the whole.

**Test.** `TestAHandlerThatPanicsBreaksOnlyItsStream` in `internal/replication/peer/peer_test.go`.

**Cost.** None.

**Review.** The test panics if the recovery is taken out.
