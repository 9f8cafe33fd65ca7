# One backlog beside a long text stalled other groups

**Found by** an independent test of the limits, by a model. Releases 0.3 and 0.4 have it.

**How it showed.** Ana changed a figure in a short note 3,000 times while she was offline, and a colleague pasted 800 KB below it. When she returned, other groups' ack p99 on a node of two cores rose from under 20 ms to about 1,100, which breaks P17.

**Cause.** There were two.

- Each merge raised the upper bound on the record's size, so the leader often measured the record. It did so by building the whole of it, with a history of 48 MiB and more. Go cannot interrupt such a copy, so the collector waited for it, and every request for the collector.
- A subject was charged only for the time that its edits held their space. Other goroutines pack the results, and a fold copies them later. In a profile that was five times as much CPU, and nobody paid for it.

**Fix.** A record is measured by its cells. A subject is charged 25 ns for each byte of its results, so it gets its half of a core and no more.
We did not count results against the daily quota, as the finder suggested. Ana's would have filled it, and her valid edits would have been rejected for what a colleague had pasted.

**Tests.** `TestARecordIsMeasuredWithoutItsHistory` and `TestASmallWriteIsChargedForItsLongResult`, in `internal/shard/decide`.

| The finder's script, single runs on a busy machine | Other groups' ack p99 |
|---|---|
| Before | 1,090 and 1,100 ms |
| Measured by its cells | 327 ms |
| And the marks [keep their tail](hot-crew-outgrows-the-leaders-memory.md) when a history is shortened | 146 ms |
| And results are charged | 181 ms, on a busier machine |

**Cost.** Ana's backlog drained at 13 edits a second in that run, and at 37 without the charge. A backlog of `hot-crew-merging.yaml` is charged about 35 ms more, of a burst of 4 s.

**It is not gone.** Played again on later code, the script gave 513 ms beside other work, and 327 ms on a quiet machine, against its limit of 250. We have not traced the difference, and [the script](../../lab/open/limits/one-backlog-beside-a-long-text-stalls-other-groups.mjs) is back among the open ones.
