# In an overload, devices' pings make leaders change and verdicts nearly stop

**Found by** the sweep of overloads, `go run ./lab/bench/node -cores 1 -pin 0 sweep`.

**How it showed.** Three nodes with TLS shared one core, and had 6,000 devices. At four times the live edits that they could decide, replicas saw a new leader 35 times, and one group had no verdict for 38 s. Nothing was lost.

**Cause.** A device that waits for a verdict pings twice a second. Up to 2,300 connections were runnable on one node, and heartbeats waited behind them. A transaction yielded after each half millisecond of work, however long the scheduler then took to come round, so 200 were unfinished at once.

**Fix.** It is partial. Connections that wake pass a turnstile, and a computation that has waited for a long round works for longer before it yields again.

The turnstile first had a slice of 8 ms. Leaders then stayed, but pings went unanswered, and a third of the devices were disconnected. With 40 ms there were 900 reconnections in a run, against 189 with the present 200 ms. With no turnstile there were 179, and 12 new leaders.

These are single runs of 20 s of load, on a host that had other work. Each drained by itself, with every edit checked and no violation. The figures are verdicts a second in the worst 10 s, which must be over half of the capacity.

| Load | A third of a core for each node, before: capacity 2,662 | The same, after: 1,747, or 1,973 for the kills | A core for each node, after: 6,883 |
|---|---|---|---|
| 2 times | 1,844 | 1,474 | 10,339 |
| 4 times | **983, and 35 new leaders** | 1,335 | |
| 8 times | **1,259, and 28 new leaders** | **687, and 11 new leaders** | 7,902 |
| 2 times, with a kill | | 1,373 | |
| 4 times, with a kill | | **902** | 6,443 |
| 8 times, with a kill | | **390** | 4,249 |

No voter changed without a kill, and no node passed 2.1 GB. The last column's capacity was measured before the fix, and its generator ran 3 s late at 4 times, and about 30 s late at 8 times. So those edits all came, but not that fast.

The sweep first had 20 groups. With a core for each node it then fell to 3,315 at 8 times, in a tail in which the nodes together used 1.1 cores. We took that for an uneven spread of groups over leaders, and gave it 200.

**What is left.** The dips come 20 to 35 s into the load, about when live pushes run out of their 10 s. We tried 16 live pushes in flight for each shard and core, in place of 128. At 8 times that gave 1,464 with 6 new leaders, and 1,089 with a kill. We did not keep it, since by reading one token could then take all the places (P17). A limit that follows how long verdicts take is the next thing to try.

**Test.** `TestACrowdOfMessagesLeavesRoom` in `internal/edge/socket`, and `TestAComputationGetsOnWhileRoundsAreLong` in `internal/pause`. Only the sweep shows what is left.

**Cost.** Side by side at 6,000 edits a second on one core, the nodes decided 1,790 a second with the turnstile and 2,066 without. The capacities above differ by more, and we did not find out how much of that was the host's other work. At an ordinary load, one run of `live` each way gave 673 and 690 µs of CPU for an edit, and an ack p99 of 144 and 135 ms.
