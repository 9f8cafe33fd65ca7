# Pages that are sent as they lie

> **Partly replaced** in the second core. Records still rest in pages, but only the leader computes them: see [folds on the leader](leader-folds.md).

## The problem

A device that has been away for two weeks is past the end of its space's log, and needs the records. The server used to build those for it,
by merging the unfolded tail of the log into every record as it went. For 5,000 records that was 2.7 MB, and 8 ms of CPU at rest or 173 ms
behind a long tail. Tails are long in a storm, which is when devices come back. So catching up starved the fold, which made tails longer
still, and one long storm collapsed that way. A record of 543 bytes also took 917 on each replica.

## The format

We measured one crew's 6,551 records after 30,000 edits by ten writers, with stamps that name a subject, a device, a launch and a time. A record
averages 622 bytes. The text is the fleet's made-up words. The program is in commit `60930de`.
Bytes are exact. Times are the best of five on a busy shared machine.

| Bytes a record; µs to unpack a page | 32 KB pages | 64 KB | 128 KB | 256 KB | ms to pack the space, at 128 KB |
|---|---|---|---|---|---|
| Rows, Snappy | 423; 16 | 401; 27 | 386; 58 | 377; 152 | 8 |
| Rows, zstd's fastest | 325; 38 | 307; 86 | 293; 127 | 284; 257 | 29-34 |
| **Rows, zstd's default** | 292; 43 | 275; 70 | **260; 126** | 246; 243 | 33-55 |
| Rows, deflate 5 | 284; 157 | 271; 304 | 264; 596 | 260; 1,153 | 45 |
| Columns, zstd's default | 265; 48 | 248; 108 | 233; 132 | 219; 226 | 36 |

- **Rows, although columns are a tenth smaller.** A page of rows treats a record's body as opaque bytes, so cells can gain fields without a
  second codec in two languages. A device uses a body where it lies, which matters on an engine with no JIT, and the server finds one record
  without decoding the rest. This is the first place to look if the download must shrink further.
- **zstd, although deflate packs as small** and devices have it already. It unpacks four times as fast, and every HTTP read that misses the cache unpacks a page.
- **128 KB.** At 64 KB, 5,000 records would leave no room for a tail within 1.5 MB. At 256 KB a cold read would cost twice what it did.
- **A segment of the log is whole Change frames, packed.** An edit of 164 bytes takes 54. Headers in a column of their own made it 52, which was not worth a second decoder.

A wrong guess: zstd's default level first seemed three times as slow as its fastest. The library's encoder goes round one set of tables for each
core, so on 32 cores every call began cold. With one encoder from a pool the gap was a half.

## Mixing checkpoints

Replicas fold when they get to it, and a download may move between them or last for days. These options were reasoned, and only the last was built.

| | Why not |
|---|---|
| Start again when the checkpoint changes | A busy space outruns a slow link for ever |
| Keep each checkpoint until its downloads end | It pins a disk, and only on one replica |
| **Each page says which position it is as of, and the device applies an op only to a page that lacks it** | Chosen |

The same number gives three more things. A fold leaves untouched pages alone, so a returning device is sent only those that have changed since its cursor. A
fold of a large space can commit a few pages at a time, since readers follow the same rule. And once the pages are sent the goal is fixed, so the
download ends however busy the space is, provided that the log is still there.

We first meant the device to show the checkpoint as soon as it had the pages. But the app would then watch thousands of old edits replay, and the server would need
a second row for each writer, to say which of its edits a checkpoint holds. So the tail is part of the download.

## When to fold

A fold rewrites nearly every page, since ids are random. So it must be rare: once the log has grown by a quarter of the pages, both as stored ([later, by half](fold-interval.md)). That one number bounds both the cost of
folding for each edit and the tail that a download carries.

No clock comes into it. Checkpoints lie at fixed multiples of the log's length. At first all replicas stopped at the same ones, but now [followers skip two in three](storm-cost.md#followers-fold-less-often),
and the leader sends all downloads. The old rules for quiet spells and readers are gone. In a storm, folds are [put off](overload.md).

Long tails had three consequences.

- **Apply writes the index of ids itself.** It used to replay the tail to load a space.
- **Each sealed entry has a filter of the records that it touches**, so a read of one record unpacks its page and few segments, if any.
- **A chunk of conflicts lists its authors on the outside**, so finding a device's own does not unpack two weeks of everybody's.

## The rival: only the cells that are newer than the cursor

A device that returns already has most of its records. The rival design reads each record, and sends the cells after the device's cursor, with the names of the older ones that
survive. We built both ends (commit `d6c67f6`) and ran it on one real replica, with the fleet's edits by ten writers and no
history kept. Both copies were checked. CPU is the replica's alone, the least of five runs on a busy machine, and the rival had every page in its cache.

| Edits missed | Records | Pages: MB; ms | New cells: MB; ms |
|---|---|---|---|
| A new device | 5,000 | 1.30; 0.6 | 1.32; 67 |
| 1,000, all still in the tail | 5,057 | 0.06; 0.1 | 0.04; 14 |
| 5,000 | 5,253 | 1.48; 0.5 | 0.17; 17 |
| 15,500, which is two weeks | 5,784 | 1.66; 1.3 | 0.42; 27 |
| 100,000 | 9,873 | 2.81; 1.3 | 1.78; 102 |

**It sends a quarter of the bytes after two weeks, for twenty times the CPU.** For 45,000 devices in two minutes that is ten cores, of the cluster's 48, just when backlogs need them. Its cost also grows
with the tail, which is the loop that we set out to remove. And a new device needs pages anyway, so it would be a second mechanism.

We kept pages, and the log does much of what the rival would. Two weeks of it are about 0.85 MB, sent unopened, and a device is sent whichever is smaller. So an operator whose devices have slow links should raise
`--history-bytes`. On a link of 256 kbit/s, a device past the end of the log would wait 13 s with the rival and waits 52 s with pages. That is the case in which we chose wrongly.

## What it costs now

`lab/bench/node catchup disk` at `bae410c`, single runs on a busy machine. Bytes are exact, and CPU is the difference of two noisy runs.

| | Before pages | Now | Target |
|---|---|---|---|
| The whole of 5,000 records, at rest | 2.72 MB; 8.5 ms | 1.28 MB; 2.4 to 2.6 ms | 1.5 MB; 2 ms |
| Two weeks of edits, which add 800 records | 3.03 MB; 12 ms | 1.64 MB; 2.9 ms | The same |
| The whole space, while ten backlogs arrive in it | 6.58 MB; 273 ms | 3.2 to 3.4 MB; 44 to 56 ms | The same |
| Disk for each of a million records: loaded; after a storm | 1,736 bytes | 547; 655 | 500 |
| The same with `--history-bytes` at 100 MB | | 467; 534 | |
| Times written: a record; a storm's edit | 8.5; 22 | 2.5; 5.0 | 8 |

Of the 547 bytes, about 220 are history and 76 the write-ahead log. Both are bounded for the node, so they count for less on a larger one.

**The third row was a surprise.** Two thirds of the node's CPU went to decoding stored conflicts, in order to find the device's own, and to encoding those again. A conflict that may have
merged carries the cells under it, so they had grown large. Now each is stored with its place and its authors on the outside, and is sent as it lies. In the profile that took 26 ms for
each device down to 8, which is mostly unpacking the chunks. They still travel uncompressed, and are the next thing to improve.

## How it is tested

`TestNoReaderCanTellHowAReplicaKeepsItsData` gives the same edits to two replicas and a plain space in memory. Each replica seals, folds, trims and crashes at random, with pages as
small as one record. A real device takes a few frames at a time from either, and is compared with the truth whenever it is level.

## Catching up in a storm, again

The storm's row above was misleading. The benchmark played its waves one after another on the same spaces, so by then the "5,000 records" were about 6,700, with two weeks of conflicts. It also took its CPU as the difference from an earlier and
cheaper wave. We call that the *worn* case. The benchmark now plays the same waves on two nodes, and shows both a first storm and the worn case.

Of the worn case's 2.7 MB, 1.76 were pages, 0.25 the tail and 0.56 the device's own conflicts. Those pack to 0.08, so a download now packs them. To send them as they are stored would have needed a chunk for each set of authors.
A download also no longer shifts each frame in memory to put its length in front.

| Two runs on a busy machine, near `5f7e9e3` | MB | ms of CPU |
|---|---|---|
| The whole space, at rest | 1.28 | 2.3; 3.4 |
| Two weeks of edits, from the log | 0.61 | 0.7; 0.8 |
| The whole space, while ten backlogs add 1,000 records to it | 1.57; 1.55 | 2.4; 5.7 |
| The same, in the worn case | 2.30; 2.28 | 8.5; 14.5 |

A download at rest is mostly three copies of its bytes, one of them the kernel's, and two checksums.

A million records take 567 bytes each once loaded and 648 after a storm, or 467 and 522 with `--history-bytes` at 100 MB. We could have met the target by making the default history a share of the pages. We did not, since a small node
would then drop the two weeks of log that make a return cheap, to save 130 MB.
