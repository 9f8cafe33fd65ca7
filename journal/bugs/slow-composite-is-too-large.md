# A large collection could be read on an idle node, and was "too large" on a busy one

**How it showed.** A joined, shared-value or array collection that was made from over 64 MiB got 413 whenever one pass over its sources took over 5 s.
A space may hold 4 GiB, which no node reads that fast. The sink left such a collection out, and HTTP writers could not change its items.

**Cause.** A request waits 10 s for its shard, so the shard gave up in time to say why.

**Fix.** No clock is involved now. A pass that gets to 64 MiB answers that it is long, and the asking node asks again with a wait of 360 ordinary ones, which is
an hour. A shard that does not answer at all is still reported after 10 s. A pass in steps would either mix moments of the space or hold a snapshot
between requests, and a stored index would have to be rebuilt by every amendment. An edit that would repeat passes over 1,600 MiB, one for each of
its ops, gets 413 on any machine, and is told to send fewer.

**Test.** `TestACollectionThatIsMadeFromManyLargeRecordsCanBeReadAndWritten` in `internal/edge/api/large_composite_test.go`, and
`TestOnlyRepeatedPassesOverATableAreLimitedInSize` in `internal/shard/reads/budget_test.go`.

**Cost.** Each such page reads its first 64 MiB twice. While the feed of all spaces waits for one, the other spaces of that shard wait too. A pass goes on to its
end even if its caller has left. Questions and answers between nodes have an optional field each.

**Review.** The test fails if the node does not ask again. To look for a caller that does not, we had every pass answer that it is long, and ran the tests of the HTTP API, of routing, of the sink and of the commands. All passed. We did not try a read that really takes minutes.
