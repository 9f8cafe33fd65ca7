# A replica that is away for an hour

**The problem.** A node kept 512 MB of its log, since a start read all of it. That is under a minute of a storm. A zone that was away for longer copied every shard whole: 19 to 55 GB a node in the national fleet, or 9 to 26 minutes at the pace of a copy (computed).
All that time its shards have two voters, and cannot lose another. An hour of that fleet's ordinary day is about 78 million edits on each node, and 30 GB of log (guessed at 400 bytes an edit).

## The options

| Design | Verdict |
|---|---|
| Raise the limit | The places of 78 million entries would take 1.9 GB of memory, and a start would read 30 GB |
| Copy trimmed entries to a file for each shard, and apply them as a kind of copy | Reads would be sequential. But it writes everything twice, and entries would reach a state outside Raft, past its checks for forks and refused commands. Rejected by reasoning |
| Send only the pages that have changed | It needs the store to compare two replicas, and in an hour most busy pages have changed |
| **Keep the log's own files, and give each an index** | Chosen. Raft sees only a longer log |

A file that ends while a voter is demoted is *shelved* ([`shelf.go`](../internal/replication/wal/shelf.go)). Its entries' places move from memory to an index beside it, and a start reads only that index's summary. The log's own format is the same, and an index that is lost or damaged only means that its file is read.
Every replica decides this from the members in its own log, so there is no new message, and a follower keeps what it would need as a leader.

| A log of 256 MiB in the page cache, with 20 groups and entries of 400 bytes | Read whole | Shelved |
|---|---|---|
| A start | 129 ms | 28 ms |
| Memory allocated by it | 43 MB | 5.6 MB |
| Reading one group's entries back | 540 MB/s | 225 MB/s |

That is one run of `BenchmarkStart` on a busy machine. A start always reads the last two files, which is most of the 28 ms.

## The bounds

- **Disk.** It keeps a quarter of what would be free with no log, and no more than twice the size of the state, beyond which a copy is quicker. Once the entries from the demotion are gone, the rest is of no use, and is dropped at once.
- **Time in the loop.** Raft reads old entries in the goroutine that sends heartbeats. It could ask for 16 MB for each group at once, in reads of a few kilobytes. So such reads get a quarter of that goroutine's time.
- **Deleting.** Thousands of files become needless together, and the log's writer deletes them. It deletes one shelved file for each write.
- **Erasure.** The log used to keep nothing for over 35 minutes. Now each node's eraser says every minute since when it has seen no erasure in its replicas, and only files that were begun after that may stay longer. A start, a split, a copy and a replica that moves away all count as erasures, and so does the eraser's silence.

So an erasure during a long absence still costs whole copies, from the nodes that hold its shard. A file has the entries of all a node's shards, so it costs those too. Files for each shard would confine that, and are the next step if fleets erase that often.
A survivor that restarts keeps its log for only another 15 to 30 minutes, since it does not store when it last saw an erasure. The other survivor still has its own, but that helps only for the shards that it leads.

**Damage.** A start used to check every byte of the log. Damage to a shelved file now shows when it is read. The node then removes the index and stops, and its next start finds the damage as before.
