# The CPU of a storm's edit, on the second core

## The problem

A storm's edit should cost the servers 0.6 of what it did in release 0.1, on all replicas and with folding paid. The design's budget is 46 µs, and the floor is 14.
**The first of those is still missed.** All figures here are from four cores of a shared machine whose load was 50 to 140 on 32 cores. One binary's runs varied by 30%, so small gains cannot be told from noise.

At `5388c17e`, `small-storm.yaml` took 28.3 CPU seconds for 576,000 edits, or 49 µs each:

| | µs an edit | Of which |
|---|---|---|
| Folds | 16.6 | Packing pages 5.2, ledgers and conflicts 2.6; checkpoints of claims 2.3; installing 2.3; reading the tail 1.6 |
| Deciding | 11.6 | Deriving heads 3.3; resolving on them 2.3; the full steps 1.7; receipts 0.7; adding to the marks 0.6 |
| All else | 21 | System calls 4.7; the collector 3; the scheduler 2; applying, on three replicas, 0.9 |

The shortcuts do apply: in `BenchmarkLeader`, 0.24% of a storm's edits take the full steps, and 1.4% after two weeks. Keeping each record's list of writers costs 0.2 µs.

## What changed

    CORES=1 NODE_CORES=0-2 FLEET_CORES=3 lab/bench/storm.sh bin/shapeshift small-storm

That gives each core 12,700 edits a second, which is about the fleet's load. With many cores to spare, a node does not count this as a storm, and puts off no fold.

| | CPU seconds | Synced p99, ms |
|---|---|---|
| Release 0.1 | 35.4, 36.6, 32.7 | 871, 953, 514 |
| Before | 31.1, 30.5, 25.6 | 1,473, 797, 810 |
| With the first two changes below | 27.2, 26.0 | 673, 585 |
| With all, and other work on the gateway and the resolver (`72e7b9ed`) | 30.3, 24.7, 23.1 | 604, 437, 429 |

So an edit costs 40 to 53 µs, or 0.71 to 0.83 of release 0.1's in the neighbouring run.

- **In a storm a small space waits for a tail of 1 MB, as one of 5,000 records about does** (`5747af6a`). Nearly every backlog used to pack all of its pages again. The debt still counts, and is paid after the storm.
  Packing fell from 4.5 s to 2.5 s of the profile, and with the next change all folding fell from 9.6 s to 6.6 s. It gains next to nothing for spaces of the full size. A storm now also ends only at half the rate that began it.
  Folds' lag is measured in the longer interval, so the test of lag now bounds that interval to keep its sizes, and the test of storms expects the fold at 1 MB and not at 128 KB.
- **A fold passes every record through the same memory** (`17001480`). Installing fell from 1.3 s to 0.6 s, partly through the change above. By itself, `BenchmarkFolds` went from 11.4 and 8.1 µs to 10.5 and 6.7 for a young space, and showed no gain for an old one.
- **The leader remembers the ranges of pages** (`5fd3b16c`). The searches that this spares were 0.5 µs an edit, and 1.1 in spaces of the full size, where the page must often be read anyway. It was not timed by itself.

## Rules

`small-storm-rules.yaml` has the national fleet's rules, which read the record of every edit. These are single runs, of 193,000 edits.

| | Judging, µs an edit | The servers' CPU seconds |
|---|---|---|
| Before | 38 | 26.9 |
| Only the fields that a rule reads are translated (`cdcc1756`), and its record is read without the ledger (`4731d501`) | 22 | 24.1 |
| A rule's fields are not compared unless a write can have reached them (`d776ae47`), with the ranges of pages | 12 | 17.9 |

The last column also has the other work. An edit is charged the same steps of its budget as before, so no verdict changes. A build that also took the old way at every read and comparison agreed on 700 random histories.
What remains is mostly reading the record, and translating an array twice when it is the field that was written.

## What lost, and what was not tried

| | Result | Why not |
|---|---|---|
| Ledgers packed with S2 (`b864bc2b`) | An old space's folds fall from 18.4 and 14.8 µs to 12.2 and 12.7, and a young one's by about 1 to 3 | Ledgers grow by about a quarter, and they are most of an old space's disk |
| Profile-guided compilation | 19.0 and 18.1 s against 19.1 and 18.1, side by side at half the size | No gain, and four more CPU minutes for a cold build |
| Zstandard's fastest level for pages | Not run again | [Downloads grow by 13%](pages.md) |
| Rarer checkpoints of claims | Not run | It moves the work to a new leader's first writes |
| A higher `GOGC` | Not run again | [One writer can then slow others](bugs/large-edits-slow-other-groups.md) |
| Allowing an edit from its token alone, when a rule is true whatever the record | Not built | It would pass most of this scenario's rules unread, and few real ones |

## Wrong guesses

- We expected profile-guided compilation to gain 5% or more.
- We took the small storm to stand for spaces of the full size. With `--set data.crew_records=5000`, one run before these changes took 31.9 s against release 0.1's 26.9, although its p99 was 257 ms against 2,259.
  Folds were 9.7 µs there, and heads 8.2, of which 3.8 was finding and unpacking pages. So short a run leaves much of each tail unfolded in both releases, and a long one is still needed.

The largest gaps left are packing pages, at 5 µs, and the contested writes behind lenses, at 6 to 8. The first needs rarer folds or a cheaper format. The second needs [heads that read no page](marks.md#measurements), and a quicker resolver.

## Second reading

A model that did not write the change read both changed tests. The test of storms is as strict as before: it fails if the fold comes at 128 KB, or at 2 MB.
The test of lag bounds both intervals to one size, so the package's tests passed with lag measured in either. They also passed if a storm ended at the rate that began it.
`TestSmallSpacesLagOnlyBeyondTheTailsThatAStormAllows` and `TestAStormEndsAtHalfTheRateThatBeganIt` now fail in those two cases.
Lag is measured in the longer interval outside storms too, so small spaces slow backlogs down at tails of 2 MB, where they did at 256 KB.
