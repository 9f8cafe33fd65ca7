# The cost of a larger cluster

This entry has measurements and a plan. **Nothing in the plan is built**, because a bug that gives a wrong answer was still open, and that comes before speed.
The figures are from a shared machine.

## The problem

In release 0.1, an edit cost 2.5 times as much CPU on 100 nodes as on 12. The target is 1.3, and the second core has not been measured against it.
Shards are also split only by an operator, so a cluster that outgrows its shards gains nothing from further nodes.

## What a node sends at rest

`go run ./lab/sim/simulate -seed 1 -nodes N` founds a cluster in three zones with four shards a node, grows it, and loses a few nodes. Its last line counts what the replicas then send with no clients.

| Nodes; of those, live | Peers of the mean node; the most | Messages a second | Bytes a second |
|---|---|---|---|
| 12; 11 | 7.1; 8 | 71 | 3,871 |
| 100; 98 | 20.2; 25 | 202 | 5,990 |
| 1,000; 980 | 23.8; 26 | 238 | 6,883 |

That is ten heartbeats a second for each peer. It levels off, because a node's 12 or 13 replicas can have at most 26 peers. Placement comes close to that bound on purpose, so that many nodes help to rebuild a lost one.
The floor is two peers and 20 messages. The count leaves out framing, calls to the directory, forwarded edits, feeds and sightings, none of which this run simulates.

## What the directory's leader pays

These are idle processes on loopback, in three zones with four shards a node. They shared six cores, with `GOMAXPROCS=2`, data in memory, `--cache-bytes 8000000`, and no TLS, auth or file store.
Each cell has two samples of 10 s from one run, in milliseconds of CPU a second.

| Nodes | The median node | The directory's leader |
|---|---|---|
| 12 | 45.5; 43 | 66; 62 |
| 48 | 50; 49 | 122; 122 |

Each further node costs the leader about 1.5 ms a second. A line through these two points gives 1.5 cores at 1,000 nodes. Each second, a node sends it two heartbeats, and reads the catalog and the revocations once.
With a file store, it also reads that store's record every 2 s.

## What we had wrong

- **Presence no longer funnels into four shards.** It uses [up to 256](device-reports.md). But those are founding shards only, so a cluster that began as one node keeps eight however far it grows.
- **Leaders are already [spread by traffic](leaders.md),** unless steering is off.
- **Heartbeats between replicas are unlikely to explain an edit's cost.** The median idle node costs only about a tenth more in a cluster four times as large. Forwarding, feeds and sightings connect every pair of nodes
  wherever the replicas are, so profile those under load first.

## The plan

All of this is reasoned from the code, and its limits are guesses.

### Automatic splits

Each shard's leader would add to its heartbeat the shard's size, and the log entries a second in each half of its range. A pure function in package `placement` would choose at most one shard, and [the existing split](splits.md) would do the rest.

| Reason | Condition | It must last |
|---|---|---|
| Too few shards | There are under three for each node, and this one takes 200 entries a second and a third of the mean node's traffic | 1 minute |
| Too busy | It takes 200 a second, and more than the mean node leads | 5 minutes, which is longer than a storm |
| Too large | It has over 4 GiB, and the half that would move is nearly idle | 5 minutes |

- Each half must have a fifth of the traffic or the size. That rules out a shard whose load is one group. It also misses two busy groups in the same half.
- Nothing is split during a restore or a move of a replica, while nodes speak different protocols, or within five minutes of a node being down or restarted.
- A cluster with one replica, or with no more nodes than replicas, is left alone.

Two things make this unsafe to switch on as splits work today:

- **A backup fails if a split finishes while it runs.** A scheduled backup would then fail for no reason that its operator could see. Nodes that serve a backup's requests must hold splits off, through its copying of files too.
- **Edits to the moving half wait for the whole copy,** and a split cannot be cancelled. The busiest and largest shards are those where that hurts most. Time it at full size before choosing the limits above.

### Leaders for new nodes

While most nodes are short of CPU, traffic is not measured, and leaders move for traffic only when it has just been measured. So if a cluster was measured as busy and then became overloaded, a few new nodes
get their replicas, but lead only shards whose leading replica has moved. We have not reproduced this. The planner should also relieve the busiest nodes when a new replica becomes a voter, by the last traffic that it knows.

### Fewer calls and fewer peers

1. Put the lengths of the directory's lists in the reply to a heartbeat, and read the catalog only when it has grown, or every half minute. Revocations need more care: `token revoke` waits for two polls, and a deposed leader's reply could be stale.
2. Send a device to its leader before its backlog, so that fewer edits are forwarded.
3. Only then try breaking placement's ties in favour of nodes that already share a shard. That costs something elsewhere: fewer nodes take over a lost node's leaders and rebuild its replicas, and leaders can be balanced among fewer nodes. Time a failover with both designs.
