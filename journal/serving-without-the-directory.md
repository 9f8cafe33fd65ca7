# Serving without the directory after a power cut

**The problem.** Six nodes lost power and five came back. If the sixth had a replica of the directory, 0 of 40 groups took edits, although 21 had all their replicas.
The directory waits at [the fence](../internal/replication/replica/fence.go) like any group, and a node that had just started served nobody until the directory had told it four things:
the catalog, the revocations, that no restore was under way, and that no unsafe recovery was unfinished. A node that was started with `--migrations` also stayed unready until *every* shard answered.

A node's own disk cannot simply be believed. It may have been down when a token was revoked, or be an old copy.

## The options

| Design | Verdict |
|---|---|
| Each node stores that it was level in this epoch, and serves on that | A node that had been away, or whose disk was put back, would accept a revoked token. Rejected by reasoning |
| Read the logs of the directory's two remaining replicas | The fence's own example defeats it: one of the two that acknowledged is missing, and the other has an old disk |
| Put revocations in every shard's log, as the catalog is | Sound, but `token revoke` would fail whenever any shard is down, which is when it may be most wanted. Asking for only most shards does not help, since one missing node of six takes half of them |
| Give the directory more replicas | It makes things worse: the fence needs all of the voters |
| **Every node mirrors all the lists, and a quorum of mirrors stands in** | Chosen |

[`mirror.go`](../internal/replication/cluster/mirror.go) has the rules. An append returns once a majority of the nodes that hold replicas have it on disk. A node that starts asks so many of them that two are in any majority: three of four, four of five, five of six, eleven of eighteen.
The guarantee is therefore against one old disk among that majority. In practice every node that was up has the item within milliseconds, so all of those would have to be missing or old.

- A mirror has all lists as of one moment. So a mirror that lags is still a state that was true, and each such state is safe: a restore or a recovery that is unfinished keeps the cluster closed.
- Only nodes with replicas are counted. Otherwise dead nodes that nobody has removed would in the end block every publication.
- Three nodes gain nothing, and lose nothing: there every shard has a replica on the missing node.
- With one replica there are no mirrors. A node still waits for the directory's one node.

## What it costs

An append takes one more round trip and two fsyncs. It fails, with the item in force, while most nodes are down. Each node reads the directory once more every 5 s.
The same announcement wakes each node's catalog at once, where it used to poll every second.

## A wrong guess

The first version gave each read of the directory one second. A large catalog on a busy node might never have arrived in that time, and every append would then have hung. Now one goroutine reads for as long as that takes, and another decides when the mirror may stand in.

## A second reading

The rules were read against epochs, changes of holders, one old disk, and a read of the directory that ends while a mirror takes over. That found no way to serve on a list that lacks an acknowledged item. No new story was run.
