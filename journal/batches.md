# A backlog's writes are resolved a field at a time

## The problem

A storm's edit cost 100 µs on all replicas, against a target of 55, and [three passes](a-backlogs-edit.md) had left the profile flat. We drew the whole tree of a leader's calls from 10,000 samples.
Half of deciding went on heads, and no leaf there had over 2%. Counted by field, no kind of write had over a quarter.

But [a write that is resolved twice in a row](packed-items.md#what-stands-in-the-way) takes only 50% to 70% of the time in its second turn. A backlog goes from an array to a text to a sum, with rules, marks and a system call between each two.
So we took the cost to be the fetching of code and tables, and not any one function. This machine has no counters of cache misses, so that is inferred from the cure.

## Method

`lab/bench/leader -warm` played one recording of the national storm. The machine carried two to four times its cores, and equal runs on different cores differed by a sixth.
So the variants were stopped once they had loaded their spaces, and then ran at the same time on one core. Equal code then agrees within about 3%. Every variant gave the same hash of its log.

## What we built

[Forecasts](hot-spaces.md) already resolve a run's writes ahead, on the guess that each edit will be applied, and use a result only if that guess has held. They were kept for hot spaces, since other goroutines take more CPU in all.
A [batch](../internal/shard/decide/marks/batch.go) is a forecast that the space's own goroutine resolves at once, sorted by field. It decodes and validates those edits twice, and still costs less.

| µs for an edit of a backlog | Without | With | |
|---|---|---|---|
| A trial of ten lines, with the forecasts' channels and clocks | 39.0 | 35.4 | 9% less |
| Batches of 100; 300; 2,000 edits | 48.8 | 48.5; 44.6; 41.8 | The first column lacked other changes of that hour |
| As built | 40.3 | 35.0 | 13% less |

A batch is thrown away if its run stops, and the rest of the run then comes again. So it ends before an edit to a record that has moved, at the point where its pass may run out of time, and at 8 MB of results.
It needs 64 edits, so a backlog that often changes space gains nothing. A node of one core now uses batches for a hot space too.

`TestBatchesGiveTheResultsOfTheFullSteps` and `TestResolvingAheadGivesTheResultsOfTheFullSteps` play random histories through batches and through the full resolver. The first also agreed on 160 new histories.

## The tail's links

Each step in [a tail](marks.md) began with the place of the step before it, so a search for one field's steps waited for memory at every step of its record. That was 2.3% of deciding the national storm, and 12% of the one goroutine that decides a merging crew.
The links now have a table of their own. A backlog's edit went from 39.9 to 39.0 µs, and the marks grew by 5%.
A fold that takes only the front of a tail used to decode and encode all the rest, while the space's writers waited. It now drops whole chunks.

## What did not gain

| | |
|---|---|
| Decoding a head's record only when the head is derived, into reused memory ("Decode a head's record only when the head is derived, into memory that is reused") | 300 bytes fewer for each edit, but 36.3 and 32.3 µs against 35.0 and 32.2 |
| Reading all of a batch's records first, and fetching their marks ahead | 31.9 µs against 32.3 |
| Huge pages for the whole heap from the start | 114 µs against 113, on two nodes side by side |
| No head for an uncontested write to an array | Counted: 8,706 of 33,000 writes, and 9% of deciding. But 67 of them did not stand as written, and nearly half must be followed later. It needs a second set of rules for arrays, for about 2.5% of a storm's edit |
| Validating only once | Reasoned: under 1% of a storm's edit, for a way round a check |

## Each stage beside its floor

These are µs for a storm's edit on all replicas. The slice's columns are single runs on a very busy machine, where a live edit took 706 and 721 µs, against about 460 on a quiet one.
The later run also has [the changes for a full node](a-full-node.md), and other work of that hour. Its nodes decided 545,000 edits in the storm's 20 s and not 421,000, so its live edits weigh less in every row.
The real machines were nine nodes of 8 cores, before this work. The floors are reasoned.

| Stage | The slice, before | After | Real machines | Floor |
|---|---|---|---|---|
| Resolving arrays | 8.4 | 5.7 | 6.3 | 1 |
| Resolving the rest, which now includes a batch's second decoding | 14.0 | 13.7 | 12.3 | 2.5 |
| Reading records | 8.0 | 5.6 | 7.8 | 1.5 |
| Rules | 4.6 | 4.1 | 3.9 | 1.5 |
| Decoding and validating | 3.8 | 2.8 | 2.6 | 1.5 |
| Marks, the log and receipts | 18.7 | 13.9 | 12.6 | 2.5 |
| Keeping deputies warm | 4.5 | 2.2 | 4.3 | 0 |
| Downloads | 4.3 | 3.0 | 2.5 | 0.5 |
| Applying and compactions | 5.7 | 4.1 | 5.6 | 1.5 |
| Raft, its log and peers | 9.2 | 7.5 | 6.8 | 2 |
| Devices' sockets and handshakes | 27.1 | 20.8 | 14.0 | 7.5 |
| The gateway, feeds, transactions and the scheduler | 22.4 | 14.7 | 14.0 | 2.5 |
| The collector and the rest | 6.4 | 5.4 | 8.8 | 1 |
| **All** | **137** | **104** | **101** | **26** |
| Until the last device had synced | 139 | 119 | | |
| The outage's p99 | 17.6 s | 11.3 s | | |

Two single nodes also ran side by side, with and without batches and longer stretches, and then with their cores exchanged. An edit took 121 and 114 µs against 127 and 118.
The outage's p99 was 1.4 and 2.0 s against 2.2 and 5.1, and that of the long backlogs 4.7 and 6.5 s against 8.1 and 10.1. No run had a violation.

## What stands in the way

**The targets of 55 µs, of 1 s on the slice and of 35 µs for folding are all missed.**

- **Half of an edit is outside the leader's deciding,** and most of that is the live edits' sockets and calls. So a resolver that cost nothing would not reach 55 µs.
- **Resolving is still five times its floor.** A head is derived for over half of the writes that need one, and a write passes through every rule of its kind. Only a narrower resolver for each kind would change that.
- **Folding is packing.** The slice's figure was 104 µs in that run. The fold itself was 50, of which zstd was 30. To ship, store and unpack the new pages took about 23, and the collector, idle connections and the joining of huge pages the rest.
  The library's tables take 1.25 MB, more than a core's own cache, for a page of 128 KB. An encoder of our own with small tables might halve the 30, which would still miss the target.
