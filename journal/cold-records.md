# Deciding an edit whose record is not cached

## The problem

Three real nodes of 8 cores held 25 million records of [the national fleet](../lab/scenarios/national.yaml), in 5,000 spaces. The live edits alone overloaded them, at about 800 µs of CPU each. The storm allows 90 µs for the average edit.

In one node's profile, 32% of the CPU was `Page.Find`, which reads a page of 128 KB from the store and unpacks it, to get one record. Allocation and the collector took about 20%, part of it within that.
The rules asked for over two thirds of those records, and the heads of delicate or contested fields for the rest.

A node led 5 GB of unpacked pages and had a cache of 256 MB. Ids are random, so a space's popular records are spread over all of its 25 pages, and nearly every read missed.
No earlier benchmark had shown it, because each either had no rules or had room in the cache for all of its pages.

The floor is to copy one record of 630 bytes from memory and decode it, which is about 1 µs. A miss took about 250 µs before the collector's share.

## A quick benchmark

`BenchmarkLeader` has two loads with rules, and with as much cache for each space as those nodes had.

    go test ./internal/shard/decide -run xxx -bench Leader/rules -benchtime 1x -cpu 1 -crews 12

In one run on a busy shared machine, the leader took 164 µs for a live edit. In a storm it took 24 µs for an edit of a backlog, which shares each page with about 25 others.
A slice of 1/900 of the fleet on three nodes, with `--cache-bytes` scaled to 3.6 MB, has the same shape as the real profile: 20% in `Page.Find`, and 18% in allocation and the collector.

## What a record takes in memory

We packed 400 of that slice's pages again in small blocks, without their ledgers. A record has 634 bytes, of which its checklist is 252 and its notes 121. In its page it takes 289.

| Bytes a record; µs to unpack a block | One record | 2 KB | 4 KB | 8 KB | ms to pack a page |
|---|---|---|---|---|---|
| S2 | 620; 0.2 | 532; 1.5 | 524; 2.4 | 499; 5.0 | 0.1 to 0.2 |
| S2 with a dictionary for each page | 518; 0.6 | 507; 2.3 | 500; 4.4 | 491; 9.0 | 0.4 to 0.6 |
| zstd's fastest | 575; 3.4 | 437; 8.0 | 410; 11 | 383; 15 | 0.9 to 1.4 |

## The first options, by reasoning

| | What it would give, by reasoning from those figures |
|---|---|
| Store pages as small frames that unpack alone | Devices are sent pages as they are, so a download would grow by a third to a half |
| Pages of 32 KB | A miss would cost a third as much, and [a download would be 12% larger](pages.md#the-format) |
| Keep only the records that have been touched | Each edit chooses its own record by Zipf's law, so a quarter of them are outside the busiest tenth |
| Keep only the cells that rules read | Heads would still miss, and a rule reads the checklist, which is the largest cell |
| A larger cache of unpacked pages | It takes over 700 bytes a record, has pointers for the collector to follow, and keeps the pages that folds have replaced |
| The leader keeps the pages that it has read, in S2 blocks of 2 KB | About 2 µs for any record, for 4.5 GB on those nodes. No stored or sent byte changes |

## Wrong guesses

- We expected small blocks to pack nearly as well as a page. Most of a page's gain comes from words and numbers that repeat far apart.
- We suspected that the spaces of a shard were decided one after another. Each has its own goroutine.

## A stored format, or a file of the node's own

We first planned the last option above. But a node of the whole fleet leads 11 GB of unpacked records, so half of its reads would still have missed.
That left two designs. A stored format whose records can be read alone would leave no new leader cold. A scratch file changes nothing that is stored or sent.

We expected the stored format to win, and timed both on 2,000 pages of the national slice, on one core of a busy machine. The rows were in Pebble, with a cache of 32 MB.
The program is in the commit "Add a scratch file, and compare it with stored formats for reading one record". All but the reads are for each record.

| | Bytes | µs to read one | µs to write at a fold | µs to download |
|---|---|---|---|---|
| Pages of 128 KB, as they are | 277 | 207 | 7 to 10 | 0.1 |
| Rows of 4 KB in zstd | 360 | 19 | 8.7 | 0.4, and 30% more bytes |
| Rows of 2 KB, with a dictionary | 340 | 22 | 19 | 9, to pack them again for devices |
| One record to a row, with a dictionary | 398 | 19 | 36 | 17 |
| Plain rows of 4 KB | 621 | 12 | 3.0 | 8.6, or else pages are stored too |
| **Pages, and a scratch file** | 277, and 674 at the leader | **3.0** | 0.8 more, and 1 to unpack | 0.1 |

**The store itself is the cost.** Even a plain row takes 12 µs to find, and 21 when write buffers had taken the cache. A storm's edit may spend about 3 µs on reading.
Every stored format also makes each replica pay, in its log and its compactions, for what only the leader reads. Nor would one have warmed a new leader, who must still read the tail.

## What we built

- **The scratch file** (`internal/shard/scratch`) has a page's records end to end. Memory has a 16-bit hash and an offset for each, so a record takes one `pread`, and a missing one nearly always none.
- **Each record is sealed with AES-GCM,** under a key that its space has only in memory. That one library call is the checksum, the guard against reading a block that has been given to another page,
  and erasure: without the key nothing on the disk can be read, even after a crash. So reads take no lock against eviction, and the file needs no scrubbing.
- **Any failure falls back to the page.** The file takes at most a third of the free disk, and is emptied once it is larger than what is left. A space gives way only after a minute without a read.
- **It belongs to the node, and not to the marks.** So it outlasts a failed proposal, a new catalog and a change of leader, and a fold costs only the pages that it has replaced. Reads over HTTP use it too.
- **Marks are made one record at a time.** A tail's steps are filed without reading their records, which take them when they are first needed. Only a table of children is read whole, when a parent needs them.
- **Marks keep the cells that rules read of every update,** in about 30 bytes.
- **The leader remembers small rows,** and which kinds have none (`space.RowCache`). Each push asked the store for about ten, such as its receipts and whether any edit is held.

| µs an edit in `BenchmarkLeader`, with rules, on a busy machine | Live | Of a backlog |
|---|---|---|
| Before | 145 | 31 |
| The scratch file, and marks by the record | 51 | 24 |
| Those, with the rules' values and the small rows | 34 to 41 | 16 |

These are single runs of `lab/bench/slice.sh` on a busy machine, with every edit checked and no violation. Each row adds to the one before. The stages are µs of a storm's edit, from profiles.

| | A storm's edit | A live edit | Outage p99 | Memory | Reading records | Rules | Small rows | Collector |
|---|---|---|---|---|---|---|---|---|
| Before | 293 µs | 943 µs | 73 s | 3.2 GB | 92 | 12 | 7.1 | 40 |
| The scratch file, marks by the record, and warm deputies | 169 µs | 715 µs | 27 s | 2.2 GB | 11 | 12 | 5.8 | 22 |
| The rules' values, the small rows, and [rarer folds](fold-interval.md) | 143 µs | 727 µs | 18 s | 2.0 GB | 7.1 | 5.2 | 2.0 | 20 |
| With other work: [the node's fixed costs](fixed-costs.md), and shared Raft entries | 104 µs | 500 µs | 6.4 s | 2.4 GB | 4.8 | 4.7 | 0.6 | 6.1 |

**Reading misses its 3 µs.** Many of a storm's edits are the first to touch their record, and on that machine each step of a first touch misses the processor's caches.
Of the 4.8 µs, the system call takes 1.2, finding the page and the record 0.9, opening the seal 0.5 and decoding 0.5. The rest is making marks, and the records that rules still read whole.

## What it costs, and what we did not measure

- A leader and its [deputy](warm-leaders.md) each need about 700 bytes of disk for each record of a busy space.
- The slice does not limit the kernel's cache, and a real node's will often have dropped what a deputy wrote. A backlog's reads of such pages took 46 µs of CPU each and 90 µs by the clock (`BenchmarkBacklog`),
  which is about what it costs to unpack the pages again. So the first read of a page has the kernel fetch all of it, and they take 15 and 28 µs. Later misses fetch one block, so that the cache keeps the records that are in use.
- To map the file would save about 2 µs of each read. We did not, since a fault holds one of Go's cores while the disk works, and a failed read would be a signal.
- A record whose marks are made after a fold knows only its last change, so more of its writes count as contested than if the leader had watched them.

One result changed on purpose. A record's quota used to count only those of its items whose pages happened to have been read, unless the edit was to an item. It now counts them all.
