# What a file store remembers for a node

## Erased files in a former store

A node that had moved from `DATA/files` to a copy elsewhere left an erased photo in the old directory. It already remembered its former directories, in order to take back their `since.json`.

| Option | Why it lost or won |
|---|---|
| Delete there whenever the present store deletes | It is done, but is not enough. Only a shard's leader deletes, and the former store may be on another node's disk. It also misses what 0.3 had erased |
| Tell every node of each deletion | A node that is down misses it |
| Have each node read the list of erased files | It misses a photo that was deleted as unused before its record was erased |
| Sweep each former store three times within `--erase-within` | Chosen. It deletes what the present store lacks and no row uses, so a file that the operator forgot to copy stays |

A former store with another cluster's mark is left alone, since a restored cluster may have adopted it. A single node on `DATA/files` makes no sweep, because it may only have been started without its flag.

### The first version deleted a live cluster's files

It deleted from every directory that the node remembered. A second reading played a rehearsal: a node is started on a copy of its store, while the original store stays in use. An erasure in the rehearsal then deleted the original's photo.
By the same code, the sweep would have deleted every upload that the original took later. A node that had once been pointed by mistake at a single node's `DATA/files`, which has no mark, would have emptied that too.

| Option | Why it lost or won |
|---|---|
| Delete only where the store has this cluster's mark | A copy of a cluster has the same mark |
| Spare the files that are newer than the move | An erasure in the copy still takes the original's older files |
| Tie the list to the path or the inode of the data directory | A snapshot of a machine keeps both, and release 0.3 noted neither |
| Delete only from the node's own `DATA/files`, unless that is a link, and name every other former store in the answer to an erasure | Chosen. A store that was left and one that a twin still uses have the same bytes, so only the operator can tell. Buckets are now remembered and named in the same way |

A node names only the stores that it has used itself. Releases 0.2 and 0.3 remembered no buckets, so nothing knows of one that was left under them.

## Founding a cluster unasked

A node on loopback founded an empty cluster if its data directory had been deleted. [An earlier page](bugs/loopback-node-founds-on-a-deleted-directory.md) argued that nothing could tell this from a first run. That holds only if nothing else is left: a file store outside the directory keeps its owner's mark. A cluster on loopback without `--found` now refuses its first migration while its store has another cluster's mark. With no schema it can neither show an empty space nor take an edit. A restore into such a store was refused already.

The first version refused to found the cluster at all. That also stopped the recovery which the guides of 0.3 describe for a node on loopback: start an empty node on the old store, adopt the store, and restore. [An earlier bug's script](known-bugs/earlier-scripts.md) does that, and its node no longer started. Starting does no harm, and serving does, so the refusal moved to the first migration. The cost is that the node writes a new cluster into its directory and reports that it is ready, as in 0.3, unless it has `--migrations`. A node does not remember who let it found its cluster, so one on loopback is refused after `cluster found` too, until it adopts the store.

A pid file was weighed as a second sign, and rejected. It is also left by a first start that never formed a cluster, and it usually lies in a directory that a reboot empties.
With no store left, the two cases have the same flags and the same bytes on disk. The node then logs a warning that it has founded a cluster, and devices refuse that cluster and keep their work.
