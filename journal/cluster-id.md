# Telling a different cluster from a restored one

## The problem

Start a single node once on an empty directory, for example because a volume failed to mount. It founded a new cluster with a new
epoch, and a new epoch was also what a restore looked like. So every tablet replaced its records with none, had its offline updates
rejected, and had its offline creates acknowledged. When the real directory came back, those creates were nowhere. We reproduced this
from outside, and it is now a test in both clients.

A device needs a second number, which a restore keeps and a new cluster does not have. The question was where to keep it. The options
below were reasoned, not measured.

| Where the id lives | What it takes | What goes wrong |
|---|---|---|
| The placement map, drawn when the cluster is founded | A field in the backup's manifest, and a step of the restore that overwrites the id | The cluster has a wrong id between founding and restore, and nodes hear of the new one at different times |
| A flag that the operator sets | Nothing | The node on the empty directory has the same flags, so the bug stays |
| **The first entry of the catalog** | One field | Nothing that we found |

## The choice

The id is drawn when the first version is published, and stored in that catalog entry. No edit can be accepted before then. Backups and
restores already carry the catalog, every shard already has a copy, and so nothing in replication had to change. A cluster that is waiting
for its restore has no catalog and therefore no id, and it turns devices away for that reason.

A device that is turned away changes nothing and keeps asking, so it recovers by itself when the right data is back. Only the app can
decide that the change is meant, by calling `adoptCluster`. That is then handled as a restore from a backup that holds nothing.

## An older copy of the right cluster

A lone node on an older copy of its directory has the right id and the right epoch. Only a device that has read further can tell, so the node compares each device's cursors
with its log. Once pushes went in a connection's first flight, they had to wait for that comparison. The first version made a push wait only for the feed of its own space, and review found three ways past it:

- The push was for another space than the one that showed the loss.
- The app had not followed the space yet, as when it calls `follow` after `open`. The push then claimed to have seen a position that a colleague's edit had since taken, and overwrote that edit with no conflict.
- The app left the space before its feed had been read.

Now a device sends the cursor of every space that it holds, followed or not, and the node checks them all before it decides any push. It does so apart from the feeds, so verdicts do not wait behind a download.
Each of the three is a test.

## What it does not catch

- (Since [mended](bugs/left-space-has-no-cursor.md).) A space that the device has left has no cursor. Its pending edits are checked only against the end of the log.
- If the older copy has since been trimmed past the device's cursor, there is nothing to compare, and the device only takes a snapshot.
- A device that has never synced has no id, and takes that of the first cluster that welcomes it.
- A staging cluster that was restored from production's backup has production's id. A device that is pointed at it sees a restore.
