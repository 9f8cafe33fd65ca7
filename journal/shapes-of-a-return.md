# Shapes of a return

**Decision.** [A benchmark](../lab/bench/returns/README.md) compares ordinary backlogs with the plain one, and none may take three times as long.

Of its first 35 shapes, 14 took longer than that, and the geometric mean of their ratios was 3.35. Two cures have pages of their own: [late edits](late-edits-together.md) and [uploads](overlapping-uploads.md).
The times here are from single runs on a busy machine, with one change at a time.

## Rejected and held edits

6,000 edits that a rule refuses took 23 s, and 18 s if it held them. An op whose base may come from a rejected edit asks for its author's last 64 rejections.
Each op read up to 4,096 receipts for that, sorted their positions, and decoded the kept edits again. A run now reads the receipts once, adds its own rejections as they come, and decodes each kept edit once.
They take 1.3 and 1.1 s, as the plain return of 6,000 does. The nodes' CPU fell from 19 s to 0.8 s. Those three steps were not measured apart.

## Edits that waited for access

Both clients queued each of 2,000 edits again in a commit of its own, which took the SDK 11.5 s. They now queue 500 or 1,024 in one, and it takes 0.9 to 1.2 s. If a full storage refuses that commit, they go on one by one.

## Spaces that are kept and not followed

The SDK asked about erasures in each, one after another and only after the barrier: 3.6 s for 50. The questions now go in one frame, in front of the barrier, and it takes 0.22 s against 0.20.

A capability bit alone would not do, since the device sends before it has heard Welcome, and an older node closes a connection that has two questions open. It ignores a frame that it does not know.

## Many followed spaces

200 took 1.1 s. Each was pulled twice, since its first pull began before the node had read the Sync behind the Follows. And only four pulls ran at a time.
Feeds now start once those frames are read, and each small page allows one more pull, up to 64. That takes 0.29 s, and the nodes' CPU fell from 370 ms to 100.
We later undid each alone, on a busier machine, where the shape took 0.31 to 0.38 s. With four pulls it takes 0.80 s, and with feeds that start at once 0.44 s.

We did not build one read of all a shard's heads. A read of several spaces needs a snapshot of the shard, for which a replica must write back its buffer. It would also need a gate, and could save at most 0.09 s.

## Many small changes, in the Go client

It saved each change in a commit of its own, so 200 missed moves cost 400 syncs of its file. The changes of one message now share a commit, up to 256 of them or 64 kB.
2,000 edits to moved jobs took 0.8 to 1.1 s, and take 0.66, against 0.34 for the plain return. If a full storage refuses such a commit, the client saves changes one by one until its next barrier.
