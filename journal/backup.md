# Backup and restore

A backup has to be taken while the cluster serves, and restored into a cluster with other shards. It
also has to keep a promise that a dump of records cannot: a verdict never changes. The options below
were weighed on paper. Only the figures at the end are measured.

## What to copy

| Option | Why not, or why |
|---|---|
| Export records, and write them back as edits | Loses hidden fields, stamps and conflicts, and every writer's numbers. A device that sent an edit again would apply it twice. |
| Replay each space's log | Logs are trimmed. |
| Pebble checkpoints | Fast, but a node's store holds many shards, each three times over, and only the same placement could open them. |
| **The stream that a shard sends a new replica** | Chosen. It exists, it is one moment, and the fault suite exercises it. Every key but a few starts with its space, so it can be dealt out to other shards. |

The price is that the store's keys are now a public format. `space.BackupFormat` numbers them.

The copy must include all that was acknowledged. Rather than add a barrier to the cluster's API, the
asker reads the shard's applied index with an ordinary linearizable query, and the replica refuses
unless it has reached that index. Any replica would do, however it came by its state.

One instant across shards would need every shard to stop, or a common clock. Neither was worth it: an
edit touches one space. The cost is that a backup may hold a device's later edit in one group and not its
earlier one in another.

## How a shard knows that it is whole

The first design had no last step. Imports were taken only while the catalog was empty, the catalog went in last,
and a shard opened on reaching the revision that the backup needed. But anything that publishes moves that revision. A node
restarted with `--migrations` half way through would have opened shards with half their keys, and
`record_missing` verdicts would have been handed out for good.

So a shard is closed and opened by commands that name the backup, and the directory lists the parts that
are in. The last step is refused until that list is full, and publishing waits while it is open. The same list
makes a restore resumable. While closed, a shard also refuses to tell its catalog, so callers get 503, and not
"that version is not published".

Because every step can be repeated, a whole restore could be too: it did nothing, and printed "Restored". An operator who
wanted to undo a day's edits would have believed it. It now fails, and says why. So does a run after one that was cut off
just as it finished; the message tells that operator that the cluster is whole.

Every item is decoded before it is proposed. A bad value would otherwise reach all three replicas, each of
which would take it for damage to its own disk and rebuild itself from the others.

## Renumbering twice

After a restore, a device whose next edit is number 7 may meet a shard that expects 5. It used to move its
queue to a random launch. If the device was then put back to an older copy of itself, it did so again, and the edits
were applied twice.

Hashing the old launch, the space, the first number and the epoch was the first idea. It has a trap. A queue can
have holes, since a rejected edit leaves it while an applied one waits. One copy would number edits 7 and 9 as 1 and 2, another
7, 8 and 9 as 1, 2 and 3, and a shard would take one edit for a repeat of a different one. That loses an edit,
which is worse than the bug. So renumbering stops at a missing number.

With that, no hash is needed. The device subtracts from the numbers what it adds to the launch. The sum then names
one edit for good, through any number of restores, and the space and the epoch add nothing.

One case was left: two copies whose queues start at different edits. With 5 and 6 lost, the device moves 7 to another
launch, and a copy that holds 5, 6 and 7 sends them as they are. In `TestADeviceGoesBackToACopyThatHoldsALostEdit` that
left four edits in a log that should have two, and an old title over a newer one.

So devices no longer renumber. They tell the shard to skip the lost numbers, which took a flag in the protocol and
removed code from both clients. A shard could skip any gap unasked, but a gap is also how the load generator notices a lost write.

That leaves the copy's 5 and 6, which come after 7. No rule can both apply them and keep the device's order. If 5 and 7
set one field, applying 5 late puts the old value back, with no conflict, since they have one author. So they are rejected, as
`overtaken`: the app has them and can retry them. They had been given up with the restore in any case.

Devices of protocol 1 still renumbered, and sent nothing by which a lone node could check their cursors. No release spoke it, so it is
no longer served. Such a device is told `upgrade_required`, keeps its queue, and sends it once its app has today's SDK.

## Figures

One run, on a shared machine of 32 cores with a load of about 55. One node with 8 shards held 400,000 records of about 250
bytes of random words, and their logs.

| | |
|---|---|
| Backup, 91.6 MB | 1.2 s |
| `restore --check` | 0.5 s |
| Restore into 3 nodes, with mutual TLS, the check included | 3.8 s |

Nothing larger was tried, and neither was the effect on the latency of live edits. A backup is not throttled, beyond
copying four shards at a time.
