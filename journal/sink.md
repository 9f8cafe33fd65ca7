# The feed of all spaces, and the sink

**The problem.** A utility wants one SQL table for each collection. It had one feed for each of its 18,000 spaces, and
[that feed's own notes](../docs/reference/http.md#changes) list five cases in which the reader must read records again. A delete hides children with no ops of their own,
a restore carries no fields, an amendment changes views with no edit, and an op may be inexact or omitted. Formulas that read other records are a sixth.

## What a line holds

| Option | For | Against |
|---|---|---|
| Translated ops, as a space's own feed has | Small, and every edit shows | Each reader must handle those six cases. The node replays a record's past to translate an op |
| The stored edits, with the sink running the lenses | Least work for the nodes | The sink must keep every record's cells, so it is a second replica. No other language could read the feed |
| **Whole records, as they are now** | It is the code of an HTTP read, so the two cannot disagree. A record that changes ten times is sent once | Larger lines, and no intermediate states |

We built only the third; the other two are reasoned. The log then has one job, to say which records to send.
[`lens.Tracer`](../model/lens/trace.go) answers that from the space as it is now. Where the answer depends on the past, such as which list an item used to be in, it
names the whole collection. A test plays every vector and random histories, and checks that each record whose view differs was named.

The first copy and every repair are one mechanism: "these are all the records with ids in this range". A line that said "clear this space" would be simpler, but
a large space takes many transactions, and reports would see it half empty after each amendment. With ranges, PostgreSQL rewrites only the rows that differ.

## What a cursor is

One short cursor for the cluster would have to be a position in each shard's log. Those do not survive a split or a restore, and the Raft log is trimmed within
minutes. A space's positions survive a split, and its log is long. So the reader keeps a cursor for each space, about 50 bytes, and sends them all when it connects.
That also lets the sink commit on four connections with no order between them.

A shard's index is used only as a hint, within one stream. Each replica remembers in memory which entry last appended to each space. One that has lost that
lists all its spaces, which costs time and is never wrong. To see whether the hint earns its place, we turned it off, so that each round looked at all 18,000 spaces.
At 1,000 edits a second the feed then cost the node 4.4 cores instead of 0.2, and the lag's p99 was 2.7 s instead of 0.5 s (one run each).

A cursor carries a hash of the epoch, the version and each catalog entry that can change a view. Any kind of entry that is not known to be harmless counts,
so a new kind cannot leave a table stale. The price is that any amendment reads everything again, even collections that it does not touch.

We had assumed that an entry changes views at the moment that it is applied. The erasure of a field did not: replicas rewrite their records afterwards. A sink at a retired
version copied again at once, read the values that were about to go, and would have kept them for ever: 201 rows, in the test that found it. Reads now drop erased cells themselves.

## Speed

The target is 40,000 edits a second, with under 2 s of lag and under 1 GB. **On a quiet machine, at `87f383e`, one node met all three in both runs:** the lag's p99 was 0.69 and 0.57 s, it was never over 0.84 s, and the sink used 316 MB.
Nothing in the sink had to change for that. Three nodes have no quiet figure, since that run passed its time limit. On a shared machine they had a p99 of 1.5 s at a load of about 20, and of 3.1 s at a load of about 100.

The seven earlier runs below all met the memory, four the rate, and only one the lag. They ran on a shared machine of 32 cores whose load was between 37 and 170, so their CPU figures mean more than their lags.

`make bench-sink` writes at version 1 and reads at version 5, in requests of 20 edits to different records. PostgreSQL 18 had `shared_buffers=1GB` and
`max_wal_size=4GB`, and synced its commits. Lag is the age of `as_of`, so it is that of the slowest space. The code is that of `3d4a17d`, give or take the
sink's messages and erasure. CPU is in µs an edit, and the feed's is what the nodes spent over the same load without a sink.

| Nodes | Spaces × records | Edits a second | Lag p50 | p99 | Feed | Sink | PostgreSQL | Sink's memory |
|---|---|---|---|---|---|---|---|---|
| 1 | 18,000 × 30 | 40,000 | 4.6 s | 7.4 s | 43 | 20 | 14 | 430 MB |
| 1 | 18,000 × 30 | 40,000 | 0.5 s | 1.4 s | 38 | 28 | 15 | 351 MB |
| 1 | 18,000 × 30 | 40,000 | 1.1 s | 4.0 s | 50 | 24 | 15 | 356 MB |
| 1 | 1,000 × 1,250 | 40,000 | 0.6 s | 2.1 s | 59 | 32 | 17 | 304 MB |
| 3 | 18,000 × 30 | 33,400 | 4.3 s | 15.2 s | 29 | 20 | 12 | 312 MB |
| 3 | 18,000 × 30 | 39,700 | 3.8 s | 8.6 s | 30 | 17 | 12 | 403 MB |
| 3 | 18,000 × 20 | 37,300 | 2.3 s | 4.3 s | 32 | 19 | 13 | 363 MB |

The nodes are the costliest side: 1.2 to 2.4 cores for the feed at this rate, against 1 for the sink and 0.6 for PostgreSQL. In a profile, about half of the feed's
time went on loading each record and merging its tail. In five stack dumps of the last run, most of the feed's workers were computing or waiting for a core, and none
was waiting for the sink. A node that holds a replica reads from its own, so on three nodes one of them does all of that work. 
The first copy ran at 55,000 to 108,000 records a second.

With `-kills 4s`, the sink was killed four times and PostgreSQL three times in 30 s at 40,000 edits a second. All 779,955 rows then equalled the HTTP view.

The sink first named the limit by whether it had been writing for over 90% of the time. That gave both answers within one run, at 79% to 92%, because a writer that
takes whatever has arrived is nearly always busy. It now compares how long the writer had nothing to write with how long the reader had no room.

## Import

To make an import safe to repeat, we first meant to name its writer after the file's hash, so that a second run would get the first run's verdicts. But people run an import
again because they have corrected the file. The hash then differs, and creating a live id is an update, which would undo a day's work in the field. A create of an id that has moved
would even follow it to its new space. So the importer asks which ids are taken, and the server counts deleted, hidden and moved records.

Go's CSV reader lets a quote that is never closed take all the rows after it. The importer reports that line, and goes back to the next.
