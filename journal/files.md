# Files

> **Partly replaced** in the second core. Uploads and collection stand, but files now follow a moved record in another way: see [pulling files](pulling-files.md).

A field-service app could not ship without photos. They are taken offline, are a thousand times the size of an edit, and cross the same links.
The plan was a small reference in a cell, with the bytes travelling apart. [The guide](../docs/files.md) describes the result. This page has the choices.

## The reference is a string

An object such as `{hash, size}` would read better. But every lens, query, merge and conflict already handles a string, in both languages, so a string
made files work in every version with one new check of a type. Reasoned only.

## A connection of their own, with a window

Measured with the SDK in Node, through the lab's link to three nodes, while the device made an edit about once a second. Each cell is the median time
to a verdict during an upload, and then the upload's duration. Each is one run, on a busy machine.

| Link, and file | No file | Everything sent at once | A queue of 200 ms, as for backlogs | 100 ms | **50 ms** |
|---|---|---|---|---|---|
| 10 Mbit, 40 ms; 20 MB | 45 ms | 862 ms; 16.5 s | 234 ms; 16.4 s | 144 ms; 16.6 s | 101 ms; 16.6 s |
| 256 kbit, 100 ms; 1 MB | 110 ms | 16.8 s; 32.5 s | 352 ms; 32.0 s | 236 ms; 32.2 s | 182 ms; 32.2 s |
| 128 kbit, 600 ms; 500 KB | 612 ms | 16.2 s; 34.7 s | 939 ms; 35.2 s | 807 ms; 38.6 s | 702 ms; 44.1 s |

Sending everything at once is what one HTTP request would do, and an edit then waits for the whole photo. That column came from holding the window open, and not from a
second implementation. Small HTTP requests would each carry a token and, in a browser, a preflight (reasoned). Frames on the edits' own socket would have put files in the
gateway and in the SDK's core. So files have a second WebSocket, and the device decides what is in flight in both directions.

We first reused the backlog's 200 ms. We chose 50 ms, which costs a quarter more time on the longest link. So a photo still delays an edit by 55 to 90 ms, and at worst by 600 ms on
that link: "never" is not met to the letter. The last two columns also pace the first window, which had been a queue of a whole round trip. The lab's link has no jitter, and on one that has much, 50 ms may cost more speed.

With connections cut after 5 s and then 2 s of nothing, at 128 kbit and 600 ms, 300 KB went up in 66 s and down in 57 s, for 1.17 and 1.14 times its bytes. Verdicts took a median 2.0 s during the upload and
3.6 s during the download, against 1.3 to 1.9 s with no file. Where the breaks are silent, they took 13 to 15 s, against 10 s over a long run with no file.

### A shorter queue

A photo should never delay an edit. To get nearer to that, we tried a queue of 20 ms, and then others. `npm run bench-links -w client` measures them, and the lab's link now has jitter. Each cell is how much a photo added to the median verdict, and the share of the link that it used. Each is one run, on a very busy machine.

| Link | 50 ms | 20 ms, in small pieces | Probe, then 90% of the speed | **10 ms and six times the jitter** |
|---|---|---|---|---|
| 10 Mbit, 40 ms | 59 ms; 97% | 18 ms; 97% | 49 ms; 92% | 19 ms; 98% |
| 256 kbit, 100 ms | 88 ms; 96% | 21 ms; 95% | 35 ms; 89% | 38 ms; 95% |
| 128 kbit, 600 ms | 73 ms; 70% | 118 ms; 84% | 48 ms; 72% | 42 ms; 84% |
| 2 Mbit, 60 ms, jitter of 30 each way | 17 ms; 86% | 2 ms; **30%** | 41 ms; 83% | 40 ms; 95% |
| 256 kbit, 100 ms, jitter of 50 | 36 ms; 82% | 10 ms; **37%** | 18 ms; **42%** | 27 ms; 72% |

A fixed short queue makes a photo crawl on a link with jitter, as we had feared. Taking the least of several delays did not cure that. The third column ran a little below the fastest speed that it had seen, as BBR does, and its probes gave it the worst delays of all.
So the queue follows the measured jitter, up to 60 ms, and pieces are as small as 512 bytes. In a model of the link, a factor of three still lost half of the speed, and four did not.

**A photo still delays an edit by 20 to 40 ms.** Some of that cannot go: the edit waits for the piece that is on its way out, which is 32 ms at 128 kbit. While the window first grows on a long link, an edit can still wait a round trip more.

## Parts are objects, and a row leads to them

| For resuming on any node | |
|---|---|
| S3's multipart uploads | A part must have 5 MiB, which is five minutes at 128 kbit |
| Parts on the receiving node's disk | Another node must fetch them, and a dead node loses them |
| Parts through Raft | Three copies of every photo in the log that edits wait on |
| **Each connection's bytes as one object in the store** | Chosen. A small file that arrives unbroken is written once, and any other twice |

These were reasoned. A file of 500 MB went up in 3.1 s to a directory and 5.3 s to versitygw, and the node's memory peaked at 52 MiB.

Quotas, collection, moves and erasure all need an order with the space's edits, so each file has a row in its space, at the price of one proposal. Each space has its own copy of the bytes.
Sharing them would save room, but needs counts of references across shards, and would tell an uploader that somebody else has a file.

**A wrong guess.** The node withheld the last bytes of a file whose hash was wrong, and trusted the store to drop an unfinished request. The directory did. versitygw kept the short body as the object, so
one writer's wrong bytes became the file. Only the test against a real server showed it. Each request is now signed with the hash, which the service checks.

## Collection

Counting references as edits are applied would need records to be read, which applying never does. So a sweep searches the stored bytes for each hash, with no lens and no types.

No wait is long enough for an edit that has not arrived, since a device may be away for any time. To wait for every device would let one lost tablet stop collection for ever. But a device can name only
what it has seen. So an absent one keeps the files of its own day, and the census now notes which spaces each device follows. All of this was reasoned, and then tested with a shard's time moved on by hand.

## One token's uploads

`make bench-contain` has two attacks with files, on three nodes whose logs share a disk with the store. These ran on a machine that other work kept overloaded, where the bystanders' ack p99 was 49 and 59 ms with no attack.
A flood of tiny files gave 165 and 56 ms. Files of 20 MB, 24 at a time, gave 857, 245 and 364 ms, against P17's 250. A subject's large writes to the store now go one at a time, and a directory syncs after
each MiB, where it had after four. That gave 283 and 121 ms. The figures are too noisy to show that the bound holds, and want a quiet machine.

## In the storm

`lab/scenarios/small-storm.yaml`, with and without `--set photos.every=50`, in turn on a quiet machine of 32 cores. That is 11,625 photos of 200 KB in 20 s, to a directory on the nodes' own disk. The target was a p99 at most a fifth higher.

| Three runs each | Synced p99, ms | Synced p50, ms | Live ack p50, ms | Server CPU, s |
|---|---|---|---|---|
| No photos | 208, 83, 72 | 20, 19, 19 | 4.1, 4.0, 4.0 | 66, 61, 62 |
| Photos | 113, 80, 82 | 26, 22, 22 | 7.7, 6.6, 6.6 | 114, 99, 102 |

The medians are level, and the quietest pair differs by 13%. The first pair ran while the host was taking CPU. But a photo costs about 3.4 ms of CPU, and these nodes had cores to spare. So each piece of an upload now waits,
for up to a second, while backlogs are queueing at its node. That came after these runs, and its effect on a saturated node has not been measured.

Two more pairs ran on a quiet machine at `87f383e`. The synced p99 was 78 and 88 ms without photos, and 90 and 89 ms with them. The servers used 39 s of CPU without, and 66 and 63 s with.

We also ran a storm with photos against versitygw, while killing two nodes in turn, pausing the third, killing the store, and then killing all three nodes. All 7,649 photos were stored with the right hash, with no violation.
It left 259 stray objects, which we took for parts and temporary files of the killed processes. A stray part now goes when its uploader next asks, and otherwise with its file.
