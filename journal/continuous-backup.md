# A continuous backup

**Problem.** A cluster that was destroyed lost everything since its last backup, often a day. Devices send their recent edits again, but HTTP edits, moves and the catalog were gone. Taking single backups more often stored everything each time, and erasure reached none of them.

## What to follow

| Option | For | Against |
|---|---|---|
| Ship each space's log, and replay it | It reads only what is new | The log is not the state: writers' numbers, held edits, links of moves and rows of files are beside it. Replay would be a second implementation of the core, and erasure rewrites logs in place |
| Ship the Raft logs | It is exact, and reads only what is new | The logs are trimmed within 35 minutes for erasure's sake, and a restore would need a new way to cut across moves and splits |
| Have a node skip the spaces whose revision is unchanged | It is a small change | Under the steady scenario each of the 93 spaces gets about two edits a second on average, so few would be skipped |
| **Take the present backup repeatedly, and store each piece once** | No change to a node. Moves, splits and failures are handled by code that is already tested | Every round reads every shard |

Only the last was built and measured. Parts are decompressed and cut into chunks of about 48 KiB where their contents say, so a chunk does not depend on its offset or its shard.

With 223 MB of records and 200 edits a second, a round sent 0.02 MB with nothing new, 13 MB after 10 s, and 25 MB after a minute. A single backup took 1.9 s, and a round 2.4 to 2.9 s under load when no other follower was at work. [The guide](../docs/continuous-backup.md#what-it-costs) has the setting.
The next step, if the full read matters, is for the node to cut the chunks and leave out those that the follower names. That would save the network, though not the node's disk reads.

**A wrong guess** was that every point of a day could be kept. At 25 MB a minute that is 36 GB for 223 MB of data. Points older than an hour are therefore thinned to one an hour.

## Two followers

A lease does not stop a follower that is paused between deciding to delete an object and deleting it. With objects named by their hashes alone, another may have come to use that object meanwhile.
So a name also has the number of the point that it was written for, a point uses only its own objects and those of the point before it, and a point is created only if its number is free. An object is then used by an unbroken run of points, and once unused it stays so. No lock or clock is needed, and a killed follower leaves nothing to wait for.

A follower that stalls for long can find its number free again, because that point has been removed. Its point may then lack objects. It is never the latest, and is removed for the same reason as the first.

## Erasure

Rewriting old points would need the core's erasure in the follower. Removing them needs nothing, and costs the ability to go back past an erasure once `--erase-within` has passed.

The list of erasures does not say which points to remove: a field is listed at once, and leaves the spaces one after another. So the follower compares each space's state of erasure, which counts every rewrite, and its erased files.
One digest of all that would not do either. Each new space erases the erased fields for itself, so after one such erasure every new space would have cost all earlier points. Only spaces that the earlier point has are compared.

A field cannot be erased again in a point from before its versions were retired. A backup's catalog may be later than its parts, so the restore takes the catalog up to that erasure, and the cluster erases the field by itself.

## The drill

Three devices on three versions and an HTTP writer load three nodes. The follower is killed and resumed, a node is killed, and then every node, disk and the file store are destroyed.
In one run the backup had 104 of the devices' 164 acknowledged records, and all 164 were there once they had reconnected. It had 73 of 104 HTTP edits. The other 31 were acknowledged after the time that the restore printed, and their writer got `gap`.
