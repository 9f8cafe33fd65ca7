# What a file store remembers for a node

## Erased files in a former store

A node that had moved from `DATA/files` to a copy elsewhere left an erased photo in the old directory. It already remembered its former directories, in order to take back their `since.json`.

| Option | Why it lost or won |
|---|---|
| Delete there whenever the present store deletes | It is done, but is not enough. Only a shard's leader deletes, and the former store may be on another node's disk. It also misses what 0.3 had erased |
| Tell every node of each deletion | A node that is down misses it |
| Have each node read the list of erased files | It misses a photo that was deleted as unused before its record was erased |
| Sweep each former store three times within `--erase-within` | Chosen. It deletes what the present store lacks and no row uses, so a file that the operator forgot to copy stays |

A former store with another cluster's mark is left alone, since a restored cluster may have adopted it. A single node on `DATA/files` makes no sweep, because it may only have been started without its flag. A former bucket is not remembered, and the node may no longer have its keys. The guide says to delete it.

## Founding a cluster unasked

A node on loopback founded an empty cluster if its data directory had been deleted. [An earlier page](bugs/loopback-node-founds-on-a-deleted-directory.md) argued that nothing could tell this from a first run. That holds only if nothing else is left: a file store outside the directory keeps its owner's mark. The node now refuses if its store has a mark or lists.

A pid file was weighed as a second sign, and rejected. It is also left by a first start that never formed a cluster, and it usually lies in a directory that a reboot empties.
With no store left, the two cases have the same flags and the same bytes on disk. The node then logs a warning that it has founded a cluster, and devices refuse that cluster and keep their work.
