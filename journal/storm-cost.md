# What a storm's edit costs

## The problem

The target is half of the CPU that the server of `073fe4a` spent on each edit of the storm, with folding paid. **It is missed.** [Pages](pages.md) made catching up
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
| Followers fold less often than the leader, which serves all downloads | Reasoned: 10% | Every change of leader would start a burst of folds, and a half-received page could not resume elsewhere |

What would help most, and [has since been done](bases.md), is to send only the bases that the catalog can use. They are 40% of a backlog's bytes, which every replica inflates, and they bring each fold forward.
