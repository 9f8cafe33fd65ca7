# An unsafe recovery stays closed until it has proved its result

## The problem

In release 0.3, `cluster abandon` returned once every shard had a leader, and the cluster mended itself in the background. Each of these was played against that release.

| Story | What came |
|---|---|
| The survivor had missed a split | It deleted half of its spaces, because the map said that they had left |
| The survivor had missed the end of a restore | No shard took an edit again, and the restore could not be repeated |
| The survivor had missed the whole restore | Its shard began empty, and the command succeeded |
| The file store had been replaced, or was not mounted | Its empty lists counted as complete, so a revoked token worked |
| A record had been erased since the disk was copied | It was served for about a second |

All five assume something that could be checked. The command's only output was one fixed sentence that began with "Unless".

## The options

| Option | Why it lost or won |
|---|---|
| Make the recovery a backup of the surviving disks, followed by a restore | It would remove about 900 lines and add 500 (a guess), but the loss of one shard would then cost a second cluster |
| Fail the command, but let the cluster open | Devices would write to a shard that ought to be filled first, and it could then never be filled |
| Stay closed behind the restore's own check, and report what is missing | Chosen. Each way to stay closed has a command that ends it |

## What is proved

**The shards.** [An inventory](../internal/shard/routing/inventory.go) asks each shard whether it has imported what the map implies. One that has missed its split is filled from the nearest ancestor that still has its range.
Any other is *lacking*, and waits for `restore` or `--without-shard`. Both use the command by which a split restarts, so shards learn nothing new. A shard that holds any space is never filled.

**The lists.** A store counts only if it is [sealed](../internal/services/lasting/seal.go): the cluster has copied all its lists there, and then said so in `since.json`.

**The erasures.** They are tried three times before the cluster opens without them. To wait for good would leave no way forward, since the cure for a refused erasure is an edit.

## What the first version got wrong

The first version passed the stories above but for the two about restores. These faults were found by reading it.

- **It took the presence of `since.json` for the seal.** Releases 0.2 and 0.3 write that note at the first backup, and copy nothing. So their replaced stores would still have counted. The seal is now a member of the note. A note of its own would not do: one with a fixed name looks damaged to 0.3, which then revokes every token, and one named by its hash would outlive the deletion of `since.json` by a node of 0.3.
- **It would have closed a cluster that an earlier release had recovered,** at the upgrade, until its operator had revoked every token. A recovery now carries a mark that says that it must be proved. The mark is in the list of abandoned nodes, because that is the one thing which every release stores and passes on with a recovery. A mark in the directory would come too late, since the directory is often what was lost. This was played with the programs of 0.2 and 0.3: recover, upgrade, put an old disk back, and recover again.
- **It would have emptied a shard that 0.3 had let begin again,** with all its later edits, at the next recovery. Such a shard has never imported anything either.
- **A parent waited for the repair only after a recovery.** With one replica, an old parent leads before anybody orders one. It now asks its descendants, always, which also removes the special case.
- **The repair read the parent's stale half,** because the parent deleted that afterwards. The repair now deletes it first.
- **It opened after the first failed attempt at the erasures,** even if that was only a timeout.

## Wrong guesses

- A shard's lineage was expected to show that it had begun empty. It does not: every transaction gives a shard all of the cluster's epochs. So the empty shards are counted once, before the cluster opens, and noted in the directory.
- The store was first sealed only in the background after a restore. A test that lost a disk at once then had to adopt its own store. The restore now seals before it returns.

## Two more bugs on the way

- A recovery during a restore left the directory saying that parts were in which a shard had lost, so a second run skipped them. Each recovery now has its own list of parts.
- A restore into a cluster that had been abandoned while empty skipped the repair of moves, and left a job in two spaces. Its leaders remembered that they had been repaired. They now forget that when a replica is loaded again.

## What it costs, and what is left

- A shard that is lost whole in a restored cluster looks like one that missed the restore, so it needs the flag too. The same goes for a lost child whose parent has deleted its half. An operator can then still choose a backup.
- Exports, the feed of all spaces and backups now wait while the cluster is closed, also at the end of a restore.
- A node of 0.3 would repair as 0.3 did, so a recovery is refused until every node that is not named runs this release. The gate cannot decide that alone, since it opens only with the directory, so the nodes are asked. To have the recovery open the gate would keep 0.3 out for good, but a node that had missed it could then be sent commands that it cannot read. The command of 0.3 at a node of 0.3 is beyond reach.
- If the disks and the missing mount are both from before the cluster had any outside store, the nodes take the mount point for a new store. Nothing distinguishes that from a first move to one. So the command claims only that what the store lists is in force, and prints when those lists were begun, and what to do if that is too late. An old copy of the store, such as a former bucket, was trusted for the same reason, until the store [was confirmed every minute](known-bugs/server.md#an-old-copy-of-the-file-store).
- A shard that is filled again has what the backup had, however old that is. Devices send their own later edits again.
