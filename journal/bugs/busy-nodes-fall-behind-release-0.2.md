# Nodes at their limit fell behind a load that release 0.2 carried

**Found by** repeating the test in which [one killed node stopped a cluster](one-killed-node-stops-the-cluster.md). It gave no verdict, since the nodes did not carry the load before the fault.

**How it showed.** Three nodes of one core each served 18,000 devices over TLS, at 5,000 edits a second on 3.6 million records. From 5 to 10 s into the load they gave 3,185, 3,883 and 4,244 verdicts a second in three runs. Release 0.2 gave 5,361 and 5,479, the second at the same time as the last of those.

**Cause.** The bounds that keep heartbeats timely also made batches smaller. Profiles showed no new costly function. But a node made three times as many writes to its peers, and had 1.2 edits for each proposal, against 1.45. A thousand pushes waited at the gateway, where they could not share a transaction. And a transaction took only the work that it had before it waited for its turn.

**Fix.** It is partial. A transaction takes up the work that has come during that wait, and 512 live pushes may be in flight for each shard and core, in place of 128. In single runs with the first change, 1,024 places gave 5,514 verdicts a second, and 128 with a turnstile five times as long open gave 5,115. We kept neither, since the first bounds too little and the second delays heartbeats.

These three runs have the fix, and a node that is killed for ten seconds. The machine had other work. All passed, and no node sent its devices away.

| Verdicts a second before the fault | In the worst 5 s | In the last 30 s |
|---|---|---|
| 3,641 | 724 | 3,928 |
| 5,335 | 1,125 | 4,538 |
| 4,808 | 965 | 4,982 |

The ranges before and after overlap, and the median is still a tenth below release 0.2.

**Test.** `TestATransactionTakesUpTheWorkThatCameBeforeItsTurn` in `internal/shard/lead`. Only a load test shows the effect of the limit.

**Cost.** An overloaded node can hold four times as many live pushes in flight. [A very small node](pings-starve-an-overloaded-node.md) once did better with fewer.
One run of that sweep at eight times, with this fix, had 1,968 verdicts a second at worst and 0 new leaders, against 687 and 11 on another day.
