# One killed node stops a busy cluster, for minutes after it is back

**Found by** an independent test of failures under load.

**How it showed.** Three nodes of one core each served 18,000 devices over TLS, at 5,000 edits a second. One was killed for ten seconds. Within 15 s there were no verdicts at all, and neither its return nor an end to new edits helped.

**Cause.** A loop fed itself. The dead node's devices all began TLS handshakes at once, and each new leader read all its busy spaces at once. Over 10,000 goroutines were runnable, and Go has no priorities, so heartbeats waited for up to 1.7 s. Healthy nodes lost their leaders, took themselves for cut off, and closed every connection. The devices came straight back, and each waiting push polled for a leader every 40 ms.

**Fix.** No timeout has changed. Each link is broken in the server:

- **Work begins through a turnstile** (`pause.Turnstile`). It is open for a few milliseconds, and then shut until Go's scheduler has run everything else and has looked at the network. There is one each for accepting connections, for handshakes, for transactions, for reading a space's tail, and for other long computations.
- **The newest handshake goes first,** and one whose client has hung up is dropped. In a queue in order of arrival, each would be served just as its client gave up.
- **The space that has waited longest for its tail is finished first.** When hundreds took turns, none was served until all were.
- **A node has at most 128 live pushes for each core in flight to one shard.** The rest wait where they cost nothing, and groups and spaces take turns. A push's 10 s begin when it leaves that queue.
- **A node sends its devices away only if it cannot reach the other nodes.** If most of a shard's voters answer and none leads, no other node could serve them either.
- **A request that waits for a leader sleeps** until one is known. One goroutine for each shard asks.

We considered a fixed number of places for handshakes and transactions, and did not build it. A place is held through a slow client's round trips or a slow read of the disk, so a few of those would stop everybody, and enough places to avoid that would bound nothing.

**Test.** `TestACrowdOfHandshakesLeavesRoom` in `internal/edge/socket`, `TestACrowdOfSpacesWithWorkLeavesRoom` in `internal/shard/lead`, `TestACrowdOfComputationsThatYieldLeavesRoom` in `internal/pause`, and `TestANodeThatReachesItsPeersIsNotCutOffForWantOfLeaders` in `internal/replication/cluster`.

**Cost.** While every core is busy, a transaction or a new connection may wait for one more round of the scheduler.
