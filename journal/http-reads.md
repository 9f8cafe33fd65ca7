# What a read through the HTTP API costs

`go run ./bench/node reads` reads a space of 5,000 records, written at version 1 with two photos each, with auth on.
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

A page may replay the log before it ([translating-the-past.md](translating-the-past.md)), so a whole feed was quadratic.
At first we only made every page of a stream after the first ten times as large, which divides the quadratic part by up to ten.

| CPU-seconds for the whole feed at v5 | 30,000 edits | 105,000 edits |
|---|---|---|
| Before, on a busy machine | 1.40 | 6.60 |
| After, on the same | 0.77 | 2.73 |
| After, on the idle one | 0.65; 0.52 | 1.88; 1.78 |

That did nothing for a caller who asks for one small page at a time. So a replica now keeps a [bookmark](../internal/reads/bookmark.go) for a feed that is read
from the start of its log: the records as the last page left them, which the next takes up in place of a replay. We had feared that such a cache must be dropped at
an amendment, a trim or a restore. It need not: its key holds the catalog's revision and the cursor's epoch and time, and a trim changes no past.
An index from records to positions was rejected on paper, since a page that touches most records would still replay most of the log.

| CPU-seconds, median of three alternating runs on a busy machine | Before | With bookmarks |
|---|---|---|
| 30,000 edits at v5, in requests of 500 | 0.96 | 0.70 |
| 105,000 edits at v5, in requests of 500 | 4.52 | 2.56 |
| The same in one stream | 1.99 | 1.82 |
| At v1, which never replays: in requests of 500 | 2.18 | 2.37 |
| The same in one stream | 1.56 | 1.72 |

So a reader that had no need of one pays about a tenth more. A feed still replays for each page if it starts in the middle of the log, if the
catalog changes or another replica answers part way, or if its bookmark is pushed out: a node keeps 256, of 64 MiB in all.

## Two other findings

**Idle connections.** 6,000 over TLS took 307 MB, against a target of 300. Each held a 4 KB read buffer on top of the one that TLS
has. With 128 bytes that was 284 MB, and 265 on the idle machine; without TLS, 229. These are single runs, which vary by about 20 MB.

**The SDK's cold open.** Each record's view began as `{ ...blank }`. In Node 20 nearly every such copy gets a hidden class of its
own once it is added to and frozen; with `Object.assign` they share one. With two photos a record, the median of 11 alternating runs on a busy
machine fell from 419 to 364 ms. A last set of seven had a median of 336 (264 to 494), so this case still missed 300 ms. [More was done later](device-storage.md#the-cold-open-with-photos).
Caching the names of buckets made no difference that we could measure, and was dropped.
