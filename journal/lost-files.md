# Lost files

## The problem

Deleting one empty file, `state/marker.manifest.*`, on one node of three lost acknowledged data. The node came back ready,
and served none of its records. A single node whose `*.log` files were deleted or halved served part of its records, where
the documents said that it would stop. Both were found from outside, after [two earlier guards](latent-damage.md) had each
closed one hole of the same kind.

We first wrote a test that knows nothing of the files. It deletes, empties, halves and puts back
an older copy of each file that it finds, starts the node, and compares the node's own replicas with a sound one's. On the old code it
found both bugs: 0 of 55 records without the marker, and 25 of 55 on a single node without its newest log.

The first has one cause with the earlier holes. The state store kept its old writes in tables and its newest in a write-ahead log,
and the newest always include the applied index. Whatever made Pebble forget tables, and still replay that log, left a store that
claimed to be up to date.

## The options

| | Outcome |
|---|---|
| Guard the marker too | It fixes the instance. Three guards in a row had each missed the next file. |
| Keep a running checksum of the data beside the applied index | It catches any loss, but only by reading the whole store at each start, and it costs something on every write. Not built. |
| **Give the state store no write-ahead log** | Chosen. |

Without that log, the applied index reaches the disk only in the same flush as the data that it stands for. Every state that
the MANIFEST ever described is a true past state, so a store that has lost something either cannot be opened or is visibly behind.
Raft already knows what to do with a replica that is behind. The prototypes measured a third fewer bytes written this way, too.

The price is a longer replay after a kill, which is now everything since the last flush (up to 64 MB of commands) instead of the last second.
An orderly stop flushes. A store that has tables and no marker is still refused, but only so that Pebble does not delete what may be the only copy.

## A single node's log

A log that has lost its end looks exactly like one that was never written further. Peers can tell the difference, and a single node has none.
So after each sync [the log](../internal/replication/wal/wal.go) writes its length to a second file, `END`. That write is not synced, which keeps one sync for each
acknowledgement. After a power cut the length may be low, which only weakens the check for those last writes; it is never too high. A single node whose log
is shorter than that, or whose `END` is missing, stops, and stops again at every restart. A node with peers logs it and keeps what is left, which is an old log like any other.

## What a single node cannot know

An older copy of its whole directory is a true past state, and nothing in it says otherwise. Only callers hold evidence, so the node checks all that they send.

- A cursor given as an edit's `seen` was not checked, and could hide a conflict. It now is, at the cost of one read for each such request.
- A caller whose version number was published again can now send the version's fingerprint.
- A bare position carries no evidence. We kept accepting it, and the API's page says what it means. After a restore it gave wrong answers: a feed skipped the edits that now held its positions, and an overwrite of them was no conflict. The catalog now records the cluster's first epoch, and a bare position counts as being from that one.

We considered recording a file's inode number, to notice a copy. It would miss a snapshot of the volume, which is how most disks are put back, so we left it.
