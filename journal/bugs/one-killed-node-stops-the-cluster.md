# One killed node stops a busy cluster, for minutes after it is back

**Found by** an independent test of failures under load.

**How it showed.** Three nodes of one core each served 18,000 devices over TLS, at 5,000 edits a second. One was killed for ten seconds. Within 15 s there were no verdicts at all, and neither its return nor an end to new edits helped.

**Cause.** A loop fed itself. The dead node's devices all began TLS handshakes at once, and each new leader read all its busy spaces at once. Over 10,000 goroutines were runnable, and Go has no priorities, so heartbeats waited for up to 1.7 s. Healthy nodes lost their leaders, took themselves for cut off, and closed every connection. The devices came straight back, and each waiting push polled for a leader every 40 ms.

**Fix.** No timeout has changed. Each link is broken in the server:

- **Work begins through a turnstile** (`pause.Turnstile`). It is open for a few milliseconds, and then shut until Go's scheduler has run everything else and has looked at the network. There is one each for accepting connections, for handshakes, for transactions, for reading a space's tail, and for other long computations.
- **The newest handshake goes first,** and one whose client has hung up is dropped. In a queue in order of arrival, each would be served just as its client gave up.
- **The space that has waited longest for its tail is finished first.** When hundreds took turns, none was served until all were.
- **A node has at most 128 live pushes for each core in flight to one shard.** The rest wait where they cost nothing, and groups and spaces take turns. A push's 10 s begin when it leaves that queue. The limit [has since become 512](busy-nodes-fall-behind-release-0.2.md).
- **A node sends its devices away only if it cannot reach the other nodes.** If most of a shard's voters answer and none leads, no other node could serve them either.
- **A request that waits for a leader sleeps** until one is known. One goroutine for each shard asks.

We considered a fixed number of places for handshakes and transactions, and did not build it. A place is held through a slow client's round trips or a slow read of the disk, so a few of those would stop everybody, and enough places to avoid that would bound nothing.

The first version had a gap, which its test showed on a busy machine. Transactions passed the turnstile, blocked on the store's lock, and were let go together: a heartbeat waited behind up to 399 of 600. One that has had to wait for the store now passes again, and the most in 165 runs on overloaded cores was 27. We had first blamed the test, whose own work could indeed pile up behind a lock, but mending that was not enough.

The script was then run six times, on a machine that had other work too. The last three runs came after that gap was closed. In none did a node send its devices away. Release 0.2, run just before the last, had 5,748 verdicts a second before the fault, and none from 30 s on.

| Verdicts a second before the fault | In the worst 5 s | In the last 30 s |
|---|---|---|
| 4,910 | 1,176 | 5,970 |
| 3,662 | 991 | 4,862 |
| 2,830, which the script counts as too few to judge | 717 | 5,302 |
| 2,467, likewise, with a load average of over 100 soon afterwards | 350 | 409 |
| 3,233, likewise | 928 | 5,376 |
| 4,428 | 1,243 | 5,243 |

The slow run kept its leaders. It was not profiled, so it is not proved that the machine's other work was the cause.

**Test.** `TestACrowdOfHandshakesLeavesRoom` in `internal/edge/socket`, `TestACrowdOfSpacesWithWorkLeavesRoom` in `internal/shard/lead`, `TestACrowdOfComputationsThatYieldLeavesRoom` in `internal/pause`, and `TestANodeThatReachesItsPeersIsNotCutOffForWantOfLeaders` in `internal/replication/cluster`.

**Cost.** While every core is busy, a transaction or a new connection may wait for one more round of the scheduler. A leader whose spaces are all cold also seems slower to reach its full rate, as the first column above shows. These are single runs with no fault, of 18,000 devices and 450,000 records on three cores:

| Edits offered a second | | Release 0.2 | With the fix |
|---|---|---|---|
| 5,000 | Ack p50 and p99 | 75 ms, 1.5 s | 50 ms, 2.7 s |
| 20,000 | Verdicts a second, and ack p99 | 13,100, 15 s | 12,100, 30 s |
