# What a read through the HTTP API costs

> **Measured on the first core,** which has been [replaced](the-switch.md).

`go run ./lab/bench/node reads` reads a space of 5,000 records, written at version 1 with two photos each, with auth on.
At version 1 a record includes its photos. At version 5 they are a collection of their own, and five lenses run.

## What the profile said

| Suspect | Found | Done |
|---|---|---|
| Checking the token | 34% of a read of one record | The signature is remembered. Expiry, and whether its key is still trusted, are checked every time |
| JSON | 50% of a page: the replica encoded it, the API decoded it and encoded it again | The replica writes the caller's bytes once, with segmentio/encoding, and they travel as `space.Verbatim` |
| Finding a list's items | 12% of a page, with a new iterator for each record | A reader reuses its iterators |
| The tail | 21% of a read of one record, with 120 edits, after the rest was fixed | Nothing. A reader has a longer tail folded |
| ReadIndex | About 2% on one node, in the caller. In a cluster it is a round trip, not measured here | Nothing: every read is still linearizable |
| Lenses | A read at version 5 is cheaper than at version 1. Fetching two photos costs more than five lenses | Nothing |

The changes were measured together, not one by one.

## Figures

Reads for each second of the node's CPU, with `GOMAXPROCS=4`, on an otherwise idle machine. One run of the baseline
and two of `461e6f1`, side by side.

| | Baseline | With a tail | Now | With a tail |
|---|---|---|---|---|
| One record, v1 | 2,873 | 2,602 | 5,382; 5,172 | 3,874; 4,010 |
| One record, v5 | 3,360 | 2,858 | 6,113; 6,004 | 4,353; 4,218 |
| A page of 100, v1 | 248 | 244 | 448; 464 | 421; 436 |
| A page of 100, v5 | 382 | 357 | 740; 780 | 715; 745 |

## The change feed

A page may replay the log before it ([translating-the-past.md](translating-the-past.md)), so a whole feed is quadratic.
We considered keeping each reader's replayed records on the replica. That is linear, but it is a cache as large as a space, for
each reader, that must be dropped on an amendment, a trim or a restore. Instead every page after the first is ten times as large,
which divides the quadratic part by up to ten. It is still there, and would return with a much larger `--log-bytes`.

| CPU-seconds for the whole feed at v5 | 30,000 edits | 105,000 edits |
|---|---|---|
| Before, on a busy machine | 1.40 | 6.60 |
| After, on the same | 0.77 | 2.73 |
| After, on the idle one | 0.65; 0.52 | 1.88; 1.78 |

That does nothing for a caller who asks for one small page at a time, so we did build the cache (`a0a2da2`). A replica kept the records as the
last page left them, for the next to take up. It need not be dropped as we had feared, if its key holds the catalog's revision and the cursor's epoch and time.

| CPU-seconds, median of three alternating runs on a busy machine | Replaying | With the cache |
|---|---|---|
| 30,000 edits at v5, in requests of 500 | 0.96 | 0.70 |
| 105,000 edits at v5, in requests of 500 | 4.52 | 2.56 |
| The same in one stream | 1.99 | 1.82 |
| At v1, which never replays: in requests of 500 | 2.18 | 2.37 |
| The same in one stream | 1.56 | 1.72 |

**It was removed.** It helped only a feed read from the very start of its log, from one replica, and a consumer that resumes is neither. Readers with
no need of it paid a tenth more. And it was a second way to reach an answer that must be the same everywhere.

## With pages

Records now rest in [compressed pages](pages.md), behind tails of thousands of edits that no reader can have folded. A read of one record unpacks its page, and
those segments of the tail whose filters name it. Both stay in a cache. Our first version decoded the unsealed changes for every read, and was up to 2.8 times as slow as
before, so those are cached too. Reads for each CPU-second, one run of each side by side on a busy machine:

| | Before pages | With pages | With no cache at all |
|---|---|---|---|
| One record, v1: as loaded; after 6,000 more edits | 6,756; 6,871 | 4,814; 4,994 | 1,377; 1,222 |
| One record, v5 | 7,526; 7,916 | 5,499; 5,792 | 2,222; 1,832 |
| A page of 100, v5 | 1,059; 1,046 | 804; 797 | 664; 390 |

So the length of the tail no longer matters much, and a read costs 1.4 times what it did, some of which is the audit trail and the larger stamps. **A read that misses
the cache costs 3.4 to 5.6 times as much.** The cache holds about 20 such spaces by default. That is the price of pages which are large enough to pack well.

Half of a miss was not unpacking but allocating: a page, its index, and every op of a segment, all for a cache that would soon drop them. So now the first read unpacks into reused memory and copies out one record, and only a second read
fills the cache. Reads for each CPU-second, in two runs side by side on a busy machine, with `--cache-bytes 1` for both servers:

| As loaded; after 6,000 more edits | `073fe4a` | Before this change | Now |
|---|---|---|---|
| One record, v5 | 6,684 and 7,045; 4,374 and 3,942 | 1,864; 1,325 | 2,680 and 2,968; 2,243 and 2,142 |
| One record, v1, which is in two pages | 5,274 and 5,182; 3,628 and 3,247 | 1,206; 627 | 1,120 and 1,402; 1,355 and 1,042 |

The middle column is one run, a few minutes earlier. **A miss still costs 1.9 to 4.1 times as much as the old server's read, where the limit is 1.5.** Most of the rest is zstd, so only [smaller pages or another codec](storm-cost.md#ways-to-compress-less) would meet it.
A tenth of a cached read is the JSON between the API and the replica. We tried segmentio's encoder there, and compared it with Go's in the tests. It ignores `omitzero` and writes durations differently, so we left it.

**The feed is now linear.** The filters are kept for as long as the log, so replaying a record opens only the segments that touch it. That alone would not help, since the busiest
records are in every segment and every page. So the cache also keeps each record as the last page left it. Unlike the cache that we removed, it holds single records and no translations. It needs no
catalog or cursor in its key, it helps a consumer wherever that starts, and a reader that never replays never pays for it.

| CPU-seconds at v5, in requests of 500 | 30,000 edits | 105,000 edits | Ratio, for 3.5 times the edits |
|---|---|---|---|
| Before | 0.83 | 4.26 | 5.1 |
| After | 0.98 | 3.29 | 3.4 |

In one stream it is slower than it was, 2.84 s against 1.77, since the log must be unpacked.

## Two other findings

**Idle connections.** 6,000 over TLS took 307 MB, against a target of 300. Each held a 4 KB read buffer on top of the one that TLS
has. With 128 bytes that was 284 MB, and 265 on the idle machine; without TLS, 229. These are single runs, which vary by about 20 MB.

**The SDK's cold open.** Each record's view began as `{ ...blank }`. In Node 20 nearly every such copy gets a hidden class of its
own once it is added to and frozen; with `Object.assign` they share one. With two photos a record, the median of 11 alternating runs on a busy
machine fell from 419 to 364 ms. A last set of seven had a median of 336 (264 to 494), so this case still missed 300 ms. [More was done later](device-storage.md#the-cold-open-with-photos).
Caching the names of buckets made no difference that we could measure, and was dropped.
