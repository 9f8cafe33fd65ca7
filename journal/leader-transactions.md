# One command for everything that changes a space

## The problem

In release 0.1 every replica decided every edit, with 20 kinds of Raft command. A bug in a rule or a merge could therefore stop all replicas at
the same entry, or split them, and `fault.go` had a protocol by which they agreed to pass over an entry. Each replica also sealed, folded and
trimmed when it chose, so no two held the same bytes. That leaked everywhere: only the leader could serve a download, a digest had to replay the
whole tail, and two attempts at a split could not share a row.

## What we built

A space changes only by one command: *if the space's revision, the catalog's revision and the length of the lineage of epochs are still these,
append these entries, and put and delete these rows.* The leader computes it off the Raft loop (`internal/shard/lead`), with one proposal in flight
for each space, which takes all the work that has waited. Verdicts, folds, trims, expiry, quarantine and the census are all such transactions.

Replicas of one revision now read the same, byte for byte. So any replica serves a download, a digest hashes stored bytes and unpacks nothing,
and the barring of entries is gone.

| Question | Chosen | Instead | Why |
|---|---|---|---|
| Work fails in a shared transaction | Drop the transaction and the memos, and run the work before it again, alone | A savepoint for each piece of work | Memos cannot be rolled back anyway. No work runs more than twice, however many others fail |
| Work writes nothing | Propose the check alone | Answer from the leader's state | A new leader may not have applied all that is committed. It costs a Raft entry, and needs no second path |
| The caller gives up | The proposal goes on | Cancel it | An unknown outcome drops the space's marks, so devices that disconnect under load would add to the load |
| A transaction is over Raft's 8 MB | Send it in parts, which replicas keep until the revision changes, and then one command that joins them | A limit on each feature | A huge record's page or move needs no rule of its own. It is about 70 lines |
| Sealing | The next transaction does it, once 32 KB are loose | A background chore on each replica | One compression in place of three, no extra proposal, and it cannot fall behind |
| A transaction's snapshot | None until its first scan; a point read checks the revision instead | A Pebble iterator for each | A live edit reads only its writer's receipt, which is still in memory |
| The shard's own rows | A space with the empty name, which no split moves | More kinds of command | The census and the running time needed no code on replicas |

The alternatives in the table were reasoned, and not built.

## The write-back buffer stays

[Live edits](live-edits.md) found that buffering writes in front of Pebble pays. We asked again, since a replica now does so little else.
`BenchmarkLiveEditOnThreeReplicas` runs one transaction with a receipt and a loose entry, seals included, on three replicas in memory, with no Raft.
These are three runs each, in turn, on two cores of a busy machine.

| | µs an edit, all three replicas |
|---|---|
| Writing each transaction to Pebble | 59, 56, 57 |
| **Buffered** | 38, 31, 33 |

The buffer is now one B-tree for each space, which a reader clones in constant time. Release 0.1 copied a space's rows for each read, and needed
a guard against readers who made it copy too much.

We considered writing back one space at a time, since a replayed transaction is refused by its revision. But the state would then be ahead of its
applied index, and an unsafe recovery judges a disk by that index. So a shard still writes back as a whole.

## Epochs

A position is paired with its epoch, and the design asks for epochs that sort by time. The cluster's random number still tells clusters apart, since
two can be founded in one millisecond. Beside it, the map now has the time of founding, and each unsafe recovery is dated from its id.

A shard learns the whole lineage from its leader, before its first transaction of an epoch. Telling it only the present epoch would not do: a
shard that takes no edit between two recoveries would miss one, and a record that moved there could carry stamps of that epoch.

## What went wrong

- **A fold could poison the cache.** A transaction that installed a fold and trimmed the log, and then read a record, indexed a tail with a hole
  and shared it. Other readers saw 3 records of 58, even if the transaction never committed. Nothing that has seen an uncommitted rewrite is cached now.
- **A node could hang as it stopped.** We made every snapshot hold the store open, which is safer for reads. But the cluster may drop a copy of a shard
  unread. The simulator hung within its first seeds, and copies no longer count.
- **A download could go on for ever.** A page's conflicts may take several steps, and we let a device that stopped between them start the page
  again, thinking that rare. A device that takes one step for each connection never finished. The token now counts those steps.
