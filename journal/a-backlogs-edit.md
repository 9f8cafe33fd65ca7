# What a leader spends on an edit besides resolving it

## The problem

On [the national slice](../lab/bench/slice.sh) a storm's edit cost 95 µs by its profile, on all replicas, and should cost 55. About 29 of that was the leader's and its deputy's work outside the resolver:
unpacking, validating, reading records, rules, marks, receipts and the log. No function had more than 1.3 µs of its own.

Two runs on real machines showed what the slice hides. With a small disk, reading records was the largest stage. With 12 GB of memory, the tails in marks were a third of the heap, and the collector was the largest stage.

## Method

`go run ./lab/bench/leader` records the national workload's requests once, and plays them into one leader on one core. It sweeps the core's caches before each request, and hashes every result and every folded page.
**No change below altered either hash.** The machine's load was between 40 and 180, and equal runs differed by up to half. So times are stages of the slice's profiles, which had cores of their own, or come from two processes that ran side by side.
Bytes allocated are exact. The slice's figures are single runs.

## Where the time was

| µs of a storm's edit | Before | After | Floor | What sets the floor |
|---|---|---|---|---|
| Rules | 4.9 | 2.6 | 1 | One evaluation for every edit, and one run of a lens for each record's summary |
| Unpacking and validating | 3.3 | 1.9 | 1 | Inflating 40 bytes, and one pass over the value |
| Reading records | 5.0 | 4.6 | 2 | A third of the edits are their record's first, and a read of the scratch file takes 4 µs |
| Marks, log, receipts | 10.3 | 9.6 | 3 | Packing results, and two lines of memory for each edit |
| The deputy's marks | 2.7 | 3.1 | 1 | Inflating the run again. It now also writes its tails to the scratch file |
| The collector | 6.0 | 3.6 | 1 | |
| **The whole process** | **95** | **79** | 26 | |

The floors are reasoned. The column after also has the resolver's changes and the gateway's of the same time. A run without those, and without the changes to the scratch file and the tails, had 87 µs.
**The target of 55 µs is missed.** Counted until the last device has synced, the slice's figure is 102 µs.

| The benchmark, before and after side by side, twice | µs | Bytes allocated |
|---|---|---|
| An edit of a backlog | 36 to 28, and 46 to 35 | 10,100 to 5,400 |
| A live edit | 110 to 95, and 152 to 134 | 21,700 to 12,100 |
| Folding an edit | 39 to 37, and 43 to 38 | 10,400 to 9,200, of which 3,600 are the disk in memory |

That includes the resolver's changes too. Without them, a backlog's edit allocated 8,200 bytes.

**A wrong guess: that this was mostly the backlogs.** Live edits are a tenth of a storm's edits, but deciding one took 115 µs against about 30. They run the same code, with all of it and all of their data cold.

## What each change gained

| Change | By itself |
|---|---|
| A rule that only looks up fields in an array's items reads the bytes of the last write, and runs no lens ([`lens.Projection`](../model/lens/carry.go), [`FieldsOfItems`](../model/expr/encoded.go)). A summary holds the rules' inputs beside their cells. Creates take the quick steps | Rules, with their reading of records: 5.3 to 2.9 µs in the benchmark. 725 bytes fewer |
| A new child's rule reads its parent's summary. Such creates are 2.5% of edits, and each had replayed a busy parent's tail | 2.9 to 2.4 µs, and 560 bytes fewer, with the end of two small allocations for each edit |
| [An inflater of whole buffers](../model/wire/inflate.go) | Vetting a run: 1.4 to 0.6 µs, and 300 bytes fewer. The deputy and the fold gain too. On plain text it is 1.6 times as fast as the library, and the rest is that counting blocks no longer copies a window for each |
| The marks of the next 16 edits are [fetched together](../internal/shard/decide/marks/expect.go), and long numbers are decoded without a loop | Finding a record and its mark on the slice: 1.4 to 1.0 µs |
| A pass [reuses its buffers](../internal/shard/decide/reuse.go), and reads a writer's spans into them | A live edit: 125 to 116 µs side by side, and 19.2 to 12.6 KB |

A lens over items keeps their number and order, and copies the fields that it does not name. So a rule on `reading` has the same value on version 1's array as on version 5's, whatever the record's other cells are.
[We had thought](fixed-costs.md#rules) that this rule could get cheaper only once an edit carried one item. None of this relies on a token that passes whatever the record holds.

The inflater is 280 lines of our own where a library would do. It must accept exactly what the library does, or a leader could log a run that a node of 0.3 cannot read. `FuzzInflate` compares the two, and agreed on 1.1 million inputs.

## The scratch file on a small disk

Nine real nodes each had room for 6 GB, led 4 GB of unpacked pages, and were deputies for as much again. Under live edits alone, 22% of their CPU went on reading records, and four fifths of that on finding and unpacking pages that the file lacked.

By reading, the cause was the order. The warmer does the deputies' shards first, so those filled the file, and the leaders' pages were then missed one by one. What made room for them was whatever had not been read, which included other pages of the leaders.
Now a deputy leaves a sixth of the file free, a leader's pages displace a deputy's, and a space that the node no longer leads gives way after 5 s and not a minute.
A miss also read its page from the store twice, once to find it and once to unpack it. The second read was about 7% of a miss there. A test shows the order, but **the gain on real machines has not been measured.**

We did not make the records smaller. [The earlier table](cold-records.md#what-a-record-takes-in-memory) says why: to save a third takes zstd, at 8 µs for each read, and twice the cost for each miss.

## The tails in memory

| Bytes of an update's step in the tail, on average | |
|---|---|
| The value and its base | 80 |
| The rest of the edit, of which the record's key and the time are 24 | 40 |
| The result | 33 |
| The step's own head | 20 |

| Option | Verdict |
|---|---|
| Leave out the key and the time, which the reader has | Built: 14% of such a step |
| S2 for each step of over 256 bytes | Measured at 16%. Not built, since it costs time at each write and each read |
| **A deputy keeps its full chunks in the scratch file** ([`stow.go`](../internal/shard/decide/marks/stow.go)) | Built. On the slice, a node's standbys fell from 267 to 63 MB, for about 0.5 µs an edit. They had been 1.2 GB of a real node's heap of 6.2. By reasoning, a space's first edit at a new leader takes 0.4 ms more, or a read of the disk. If the chunks are lost, it reads the log |
| So does a leader | Reasoned. Its lists run through every chunk, and a failed read would have to undo a transaction. It would free a tenth of that heap |
| A fold drops marks that are mostly of created records, and a deputy's always | Built. An import had left 2 MB for each space of 5,000 records |

## Folding

Of a fold's 33 µs in the benchmark, 18 are zstd, since every page is packed again for the quarter of its records that have changed.

| The national pages, on one core | MB a second | Size |
|---|---|---|
| zstd's default | 86 | 43% |
| zstd's fastest | 133 | 46% |
| S2, which devices cannot read | 464 | 65% |

A fold that cannot wait for a storm to end now uses the fastest level, since it takes the CPU from returning devices. Those pages are 8.5% larger until the space's next fold. Other folds are as they were.

**The slice's figure for folding is 67 µs, and misses 35.** It divides all the nodes' CPU while they fold by the edits that waited. In a profile of the first 4 s, a third of that was the fold itself.
Idle connections, the joining of huge pages and the profiler were over two fifths.

### Twice the storm

We played `storm-15-minutes.yaml` at a 48th of its size, at twice its rate and for ten minutes, on one node of one core with 1 GiB for marks. That is 20,000 edits a second.
Other work took part of the core, and filled the disk once, which emptied the scratch file twice.

| Minutes | Edits a second | Marks | Resident memory | |
|---|---|---|---|---|
| 0 to 4 | 20,000 | Rising to 0.9 GB | Rising to 2.9 GB | Folds are put off. The node uses 0.6 of its core |
| 4 to 14 | 12,000 | 0.88 to 0.99 GB | 3.0 to 4.0 GB, and then 3.8 | Backlogs are slowed. Fold debt falls from 3.1 to 1.4 million edits. The node gets 0.8 of its core |

**Memory stays level, but the node does not keep up.** We stopped the run with 142 of 2,500 devices still waiting, so its edits were not checked. None was rejected, and the median ack was 18 ms.
An edit then cost about 65 µs, of which the fold was only a quarter. A shortage drops a space's marks at each fold, and its heads are then derived again from ledgers that grow all the while.
The fold's worker was also resting in a quarter of our samples, while backlogs were being slowed for its sake. To end its rests whenever folds lag is the next thing to try.

## What failed

- **Huge pages for the program's own code.** A live edit runs through megabytes of cold code, so we copied the code and the constants to huge pages at the start. Side by side, a live edit took 119 and 118 µs with them, against 118 and 123.
  It would also need memory that is both written and run, which the systemd unit forbids. It was not committed.
- **zstd's fastest level for results** saved about 0.25 µs, and made each change 2% larger for every device that follows it.

## What stands in the way

After these changes no stage of ours has a part worth more than 1.7 µs, which is the system calls that read records. Ten parts cost about 1 µs each, and most of that is waiting for memory.

| Design | Why not |
|---|---|
| Keep a digest of every record in memory, so that a first touch reads nothing | Reasoned. It saves about 2 µs, for 45 bytes a record, which is 1.5 GB on a node of the whole fleet. A head still needs the record |
| Read a backlog's records a page at a time | Reasoned. An outage's backlog needs 10 of each page's 200 records, and to copy the page costs about as much as ten reads |
| Decide a run record by record | Not built. Positions, quotas and rejections follow the run's order, and fetching marks ahead, which aims at the same waits, gained only 0.4 µs |
| Deputies do not follow a storm | It saves 3 µs, and [costs most when a zone fails](warm-leaders.md) |
| Reuse the packed bytes of a page's unchanged records | It is the only way to fold for much less, and needs [an encoder of our own](fold-interval.md#the-options) |

So this path will not give the other 24 µs. The resolver has 15 of the 79, and sockets, handshakes and the gateway have 20.
