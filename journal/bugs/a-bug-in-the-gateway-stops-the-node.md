# A bug that one device's connection met would have stopped the node

**How it showed.** No such bug is known. With a nil pointer planted in reading a frame, deciding a push, pulling a page or passing on a change, the
process ended each time. The device would then have taken the same frame to the next node.

**Cause.** Only shards and calls between nodes contained panics. The gateway also let go of a connection's lock and took it again by hand, so a
recovery alone would have left it in the wrong state.

**Fix.** All of a connection's work runs under a guard, on whichever goroutine. A runtime error is logged and closes that connection, and gives back
its lock, its memory and its place among its subject's. The workers of the feed of all spaces, and of surveys, are contained too.

**Test.** `TestABugEndsOnlyTheConnectionThatMeetsIt` in `internal/edge/gateway/panic_test.go`.

**Cost.** None.

**Review.** This was only read, for locks that a panic could leave held. The few that no deferred call releases guard only simple statements.
