# A page that took over half its asker's wait to prepare still outlasted it

**How it showed.** We read [the earlier fix](page-outlasts-its-asker.md), and then tried its timer on a simulated clock. With a wait of 10 s, a page of history or of changes that had taken 6 s to prepare was allowed 6 s more. Its asker would give up, and ask for the same page again. We did not bring that about on a real node, where it takes one record whose chain is slow to replay.

**Cause.** The timer starts once the page is prepared, but its limit was the whole wait.

**Fix.** A page may use at most half of what its preparation has left of the wait. It still takes one item.

**Test.** `TestAPageThatWasSlowToPrepareEndsWithinItsAskersWait` in `internal/shard/reads/budget_test.go`.

**Cost.** A page that took over a third of the wait to prepare is shorter, so a reader needs more of them.

**Review.** Its test fails without it. On a simulated clock we tried two waits, both shares, and preparations from nothing to twice the wait. No page outlasted a wait that its preparation had not, and each got as long as its preparation where that was at most a third of the wait. We did not try a real node.
