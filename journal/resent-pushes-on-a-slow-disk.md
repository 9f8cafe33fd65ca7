# A resent push is answered without a commit

**Problem.** On a busy machine, devices of `lab/fleet/testdata/clinic.yaml` with about 100 edits took up to 114 s to sync, while the
server was nearly idle. Their links stay up for 1 s on average.

**A wrong guess** was that the back-off grew. The run had 1,099 reconnects in 122 s, which is what eight such links give with no waiting.

**Cause.** The gateway answered a resent push from its receipts only if it had more than eight runs. It proposed a smaller one again, which
takes a commit at each change of shard. If those outlast a connection, the device never hears its verdicts, and it sends the same push for ever.

| Option | Result |
|---|---|
| A lower number of runs | Not built. One commit can outlast a connection too |
| Holding every unheard outcome in the node's memory | Not built. The next connection goes to another node |
| Reading the receipts until a connection brings a new push | Chosen. It removes the number, and serves both clients. It costs a read before each connection's first push, which was not timed |

The scenario ran three times each way, with each call to a leader delayed by 0.45 to 1.35 s. Before the change, no run had finished after 320 s.
After it, the slowest device synced in 8.8, 8.8 and 10.2 s. A delay of 0.2 to 0.6 s did not bring the fault back.

Some live edits still waited a minute in those runs. A device's order costs one commit at each change of shard, and a push is answered only as a whole: one of 44 runs took 42 s.
