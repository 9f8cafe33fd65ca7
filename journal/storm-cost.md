# What a storm's edit costs

> **Replaced** in the second core: see [folds on the leader](leader-folds.md).

## The problem

The target is half of the CPU that the server of `073fe4a` spent on each edit of the storm, with folding paid. The first attempt missed it, and [the second](#the-second-attempt) is at the end of this page. [Pages](pages.md) made catching up
cheap and halved the disk, but a fold now compresses a whole space, where it used to write only the records that had changed.

One node's profile in `lab/bench/node storm`, before this work and before the fleet sent [bases](merging.md#what-bases-cost-measured):

| Of 27 CPU-seconds, for a million edits | |
|---|---|
| Folding, two thirds of it zstd | 8.2 |
| Applying: inflating 1.0, the memtable 1.4 | 4.1 |
| Writing to devices | 3.3 |
| Sealing, half of it inflating backlogs again | 1.9 |
| Flushes and compactions | 1.9 |
| The write-ahead log; the links between nodes; validating and proposing | 1.3; 1.1; 1.2 |

One edit in thirteen is live. We reckon that those take about a third of the whole, which leaves little of the target for the other twelve.

## What was kept

| | Why |
|---|---|
| A tail is measured by its stored size | A download carries stored bytes. A backlog packs better than live edits do, so it can wait longer for its fold at the same cost to a download |
| Apply hands the bodies of a backlog to whoever seals it | They were inflated twice within milliseconds. Sealing fell from 1.9 to 1.2 s. It now [hands over a summary](cache-misses.md) |
| Changes [gather for 250 ms](overload.md) in a storm | Writing to devices fell from 3.3 to 1.5 s, at 200 ms. This benchmark's devices get five times as many changes as the fleet's, so the fleet gains less |
| Folds wait for twice the tail in a storm | That moves a short storm's folds to after it, and halves those of a long one |

Together they took single runs on a busy machine from 84 to 65 µs for each edit.

Then the fleet began to send bases, which gave that back. These are three runs of each, in turn, on a quiet machine. The old server's fleet sends no bases, since it cannot merge.

| | CPU for each edit, µs | Synced p99, ms | Live ack p99, ms | Delivery p99, ms |
|---|---|---|---|---|
| The old server | 96.3, 98.5 and 99.2 | 39 to 55 | 15 to 18 | 277 |
| `5ecab26` | 86.8, 89.6 and 100.8 | 162 to 179 | 53 to 63 | 291 to 295 |

That is 0.91 of the old cost at the median, and three times its waits, which we have not explained.

## What was not

| | Gain | Why not |
|---|---|---|
| Our own inflater, which works on whole buffers (`ac9d9cd`) | Measured on the fleet's pushes: 5.3 ns a byte against the library's 6.9. That is 2% of a node | We had guessed at 2.5 times. It was not worth 230 lines that read hostile input. Nor was [a faster one](cache-misses.md) |
| zstd's fastest level for pages | Measured: 8.1 ns a byte against 12.4, about 7% of a node | Pages are 6.5% larger, and a download is already near its limit |
| Huffman coding alone, or S2 | Measured: 2.6 ns a byte | Pages are half as large again |
| Folding half as often | Reasoned: 14% | A download of 5,000 records would reach 1.9 MB |
| One replica folds, and sends its pages to the others | Reasoned: 19% | A bit that flipped in its memory would reach every copy, and the scrub could not tell. It also triples the traffic between nodes |
| Followers fold less often than the leader, which serves all downloads. We [later built it](#followers-fold-less-often) | Reasoned: 10% | Every change of leader would start a burst of folds, and a half-received page could not resume elsewhere |

What would help most, and [has since been done](bases.md), is to send only the bases that the catalog can use. They are 40% of a backlog's bytes, which every replica inflates, and they bring each fold forward.

## The second attempt

The earlier profiles had ended with the storm, before its folds. A profile that went on until the folds were done gave this, for one node of three and a million edits:

| Of 22.5 CPU-seconds | | What was done |
|---|---|---|
| Folding, of which zstd is 3.5 | 5.9 | [Followers fold less often](#followers-fold-less-often) |
| Flushes and compactions | 2.4 | [The index has few keys](index-blocks.md) |
| Deciding, of which unpacking is 0.5 | 2.4 | [Unpacking allocates nothing](#memory-for-unpacking) |
| The memtable | 1.5 | [Apply holds its writes in memory](live-edits.md) for a while |
| Sealing | 0.7 | Little |
| Devices' sockets, Raft and its log, and the scheduler | 9.6 | Left to the work on live edits |

### Followers fold less often

A fold has one job that is urgent: to keep downloads short. So only the replica that sends downloads need hurry. The leader now sends them all, and followers wait for three times the tail.
A space's fold takes about 32 ms however long the tail, plus 11 ms for each *interval*, which is the length of tail at which a leader folds. By that reckoning a cluster's folds cost 0.67 of what they did. If followers waited for four times the tail, they would cost 0.63. In single
profiles a node's folds took 2.9 and 3.7 s, where they had taken 5.9.

We had turned this down, above, for two reasons.

- **A change of leader would start a burst of folds.** It does, so a new leader goes on folding as a follower until the storm has passed. Until it has caught up, a download can carry a tail as large as the pages.
- **A half-received page could not resume elsewhere.** Any gateway now fetches it from the leader, so it is sent again only if the leader has changed.

It has two more costs, which are reasoned. A follower's tail averages three eighths of its pages, where it was one eighth, which adds about 43 bytes to each record's disk over the three replicas. And a download for a device that is
connected to a follower now crosses one more link.

### Ways to compress less

A fold compresses 5,000 records to change about 600. We measured other layouts on one crew's 5,474 records after the storm. Bytes are exact, and times are the best of seven on a busy machine.

| Bytes a record; ms to pack the space; µs to unpack a page | Fastest level | Default level |
|---|---|---|
| **Rows, 128 KB** | 277; 35; 248 | **261; 37; 175** |
| Rows, 32 KB | 308; 27; 50 | 289; 41; 54 |
| A column for each slot, 128 KB | 243; 27; 191 | 230; 49; 266 |
| A column for each slot, 32 KB | 283; 28; 66 | 256; 40; 63 |

Columns are 12% smaller, which could pay for the fastest level or for small pages. But every fold and every device would then take each record apart or put it together, which these times leave out. We did not build them.

We also reasoned through compressing each record by itself against a dictionary, so that a fold copies the records that it has not changed. With a dictionary in each page, we put the gain at a third of a fold, which is what the
followers give. With one for each space it is over half, and reading one record would be cheap again. But it needs a codec of our own in two languages, and a dictionary keeps fragments of values that have been erased or have moved away.

### Memory for unpacking

On the real machines a node collected garbage every 6 s in a storm, and each collection made acks late. Of 435 GB that one node allocated in a load and a storm, 39% was the bodies of edits, each time that they were unpacked.

- Apply, folds, sealing and the replica scrub now unpack into [an arena](../model/wire/arena.go), which is reused. A string that outlived it would change silently, which is why [we once refused](sweeps.md) a shared buffer. So the arena is
  wiped when it is released, and even plain edits are copied into it, so that such a mistake fails in ordinary tests.
- Trimming history unpacked every edit again, on every replica, to look for files. An entry's filter now says whether it names any.
- Sealing unpacked a change again unless it had four edits. An import's changes have few, and large ones.

Pruning also compiled a merge again for each cell that it passed. In spaces with many conflicts that was 70% of replaying a record, so each slot now keeps the few that it needs.

### The result

Three runs of each in turn, on a quiet machine. They include the work on live edits. **At the median a storm's edit costs 0.53 of what it did, so the target is still missed.**

| | CPU for each edit, µs | Synced p99, ms | Live ack p99, ms | Delivery p99, ms |
|---|---|---|---|---|
| The old server | 92.7, 109.2 and 102.4 | 49 to 55 | 15 to 20 | 277 |
| `5f7e9e3` | 55.1, 50.9 and 54.2 | 97 to 143 | 39 to 40 | 379 |

On twelve real nodes, compactions fell from 9.6% of a storm's profile to 4.2%. The largest parts that are left in storage are inflating backlogs, at 8.6%, and compressing pages, at 4.8%.
[Our own decoder](cache-misses.md) took a third off the first, and the fastest level would take a third off the second. We reckon that the two together would just meet the target, for 280 lines that read hostile input and pages that are 6% larger.
