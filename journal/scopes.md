# Serving a part of a space

## The problem

A token could read all of a space or none of it. A subcontractor held all 181 jobs of a crew, of which 26 were his. A technician could not hold just her own jobs out of a depot's 200,000, which are about 100 MB. A price could not be hidden.
PowerSync, Couchbase and Zero can all do this. Here it is harder in one way: a filter must mean the same in every version, and an amendment can change what a stored cell means.

## The options

A trial against release 0.3 compared these, with one core's CPU for the figures.

| | Why it lost |
|---|---|
| Store labels with each edit, and filter the log | An amendment or a new filter makes stored labels wrong until a sweep ends. Bases and merges in the log would need redacting. A download from scattered pages took 110 to 720 ms |
| A derived space for each audience | Three more commits for an edit with three audiences, and a second truth that moves, restores and erasures must all reach |
| Move records between spaces automatically | A job cannot have three audiences, and a field cannot be hidden |
| **Compute it on reading, from an index in memory** | Chosen. A download of 600 records took 3 to 6 ms. The index took 1.3 to 2.3 s to build, and 220 MB |

The device keeps a digest of its keys with its cursor, in the field that had the change's time. If the index cannot reproduce that *mark* at the cursor, the device downloads its part.
So there is one recovery, for a new token, filter, lens or leader, and the server remembers nothing about any device.

## What changed from the trial

- **Only records with labels get rows.** The trial had one for each of the 600,000. The others are now a 32-bit hash, which spares a create the search for its record, and for a child its id, packed without pointers, so that a reopened job finds its children. The index went from 220 MB to 104 MB.
- **Pages are read by several goroutines, a table at a time, parents first.** `until` is evaluated before the matches, so four jobs in five cost one expression. A build costs about 1.3 µs of the clock for each record on three cores (`BenchmarkBuild`), of which a third is Zstandard and a third that expression.
- **A label's history is compacted before it is trimmed.** A change to a record that has a later event says nothing, and does not alter the digest. So edits alone never force a download, however long a device is away.
- **A change over 1 MiB is a download that keeps the device's copy.** The design downloaded the whole part then. Such a download goes in rounds, since the index has only the present: each round leaves every record right at some position from its start on, and the last fits one answer.
- **An index outlasts a migration** unless that could change a label. Otherwise one publication would have every depot of a node rebuilt at once.
- **A guard needs no new field between nodes.** The token's patterns travel inside its claims, which held edits and late edits carry already.
- **The rules' version says who a table's parent is.** By the design, a migration that gave `invoices` a cascade would have given every invoice to the technicians.

## What the guards missed at first

- **The leader evaluates formulas over the whole space.** A user creates a reading that refers to somebody else's job, and adds 0 to a field that starts as `about.budget`. The leader writes the sum into her own record. A move of an item into such an array copied `"Secret"` the same way, in a test.
  I first refused only the move. Reading every caller of `Values` in package resolve showed that increments and merges do it too, so the guard now judges any cell that the leader computes in a field that still follows such a formula.
  Tracing which records the formula read would allow more, but an increment is evaluated on the space as its author saw it, and she chooses her cursor. So the guard goes by the schema alone.
- **Judging a change of labels by value lets a user in.** She writes `crew: ""` to a job, which changes no label, and has then made "the last change". The guard goes by the slots written.
- **With no scopes in force, a part's edits were unguarded.** Whoever published a file without them for a minute would have let any technician take any job. Such edits are now held.
- **A device names itself.** Notices go by author, so one device could ask for another's. The subject must now agree too.

## The four speeds

`go run ./lab/bench/node depot` has three nodes with two cores each, a space of 200,000 jobs with two readings each and random ids, and 200 Go clients that hold 600 records each. The same technicians also hold a whole space of that size each.
A return has 300 edits of her own and 100 of the office's. Everything shared eight cores of a busy machine. Each range is three rounds of one run.

| | A part, first version | A part, now | A whole space of that size |
|---|---|---|---|
| One return, median | 30 to 32 ms | 21 to 27 ms | 22 to 30 ms in the first run, 16 to 18 in the second |
| 200 returns at once, p99 | 1.09 to 1.30 s | 1.07 to 1.24 s | 0.58 to 1.20 s, and 0.60 to 0.85 |
| Bytes received in a return | 14 to 17 KB | the same | 2.3 KB |
| After 2,000 and 20,000 foreign edits | 5.2 and 5.2 KB; 21 and 113 ms | 5.1 and 5.1 KB; 29 and 27 ms | |
| From killing the leader until all have synced an edit, p99 | 0.92 and 1.36 s; 0.23 on a node that had led before | 0.10 to 0.28 s | 0.14 to 0.52 s |
| 200 first downloads with no index, p99 | 1.6 s | 1.5 s | 0.36 s |

The worst gap was the failover, at five to ten times. All of it was the build, whose replay of the tail is serial, and a node that took over many depots would have paid it for each.
The deputy now keeps an index too, which doubles the memory. The same goroutine keeps every index level four times a second, which is why foreign edits no longer cost the next device time.
Neither change touched returns, so the difference between the two runs there is the machine's.

A space with no scopes pays two comparisons of strings for each edit. The small storm ran alternately on the commit before "Serve parts of spaces, behind a switch for tests" and on that one, with the later guard.
Its p99 was 205, 227 and 187 ms before, and 164 and 173 after; a third run failed to get its ports. The servers' CPU was 36.5, 37.8 and 37.2 s before, and 39.1 and 38.8 after, which is 5% more.
I could not find that in the leader. `lab/bench/leader` allocates the same, and took 30.5 to 32.5 µs for a backlog's edit before and 30.7 to 31.7 after. Three earlier pairs on a busier machine gave 30.5 to 39.3 and 33.7 to 39.0.

## What stands in the way

One return takes 1.1 to 1.6 times as long as in a whole space, and 200 at once 1.1 to 2.0 times. The target was 1.5.
In a profile of 200 returns, the leader spent 0.45 s deciding, against 0.65 s for the whole spaces, and 0.66 s more on scopes: 0.31 to replay the log, and 0.21 to encode and pack the answers.
In isolation that is 1.6 ms for a return (`BenchmarkReturn`), with no function above a third. And one core decides a space, while 200 spaces share all the cores, so more cores would widen the ratio.

Sending only changed cells would halve the bytes and most of the packing. It needs an effect that also replaces a record's writers, in both clients, so it was not tried.
A cheaper step is to echo a device's own run, as a whole space does, if it has no results, places no record, and no other event of her labels comes before it. That would save the 9 KB that follow her verdicts.
Each follower that an edit wakes pulls by itself. The trial also made one call for all of them, and that was not built.

## A second look at the return

On eight cores of their own, three rounds gave these ratios to a whole space: 1.46, 1.30 and 1.25 for one return; 0.94, 1.73 and 1.12 for the median of 200 at once; and 1.16, 1.89 and 1.39 for their p99.
The part's times were steady, at 1.42 to 1.66 s for the p99. The whole spaces' ranged from 0.82 to 1.22 s, and the worst ratio is their best round. A fold took a third of the leader's CPU in both profiles, so each round also pays for the one before.

The leader spent 0.47 s deciding in both, and 0.68 s more on parts: 0.34 replaying, 0.19 packing, and the rest in planning and reads.

| Change | Gain |
|---|---|
| Reuse the decoded records between replays, note a row's key once, and ask for its table's parent only when it enters or leaves | `BenchmarkReturn` allocates 303 KB in place of 514. It took 1.91, 2.32 and 1.93 ms, against 2.08, 2.02 and 2.24, which is within that busy machine's noise |
| Hold the first pull until the push is decided | Not built. It saves a third of the packing, or 4% of the leader's time by the profile, and a backlog that must wait would keep the device from reading |
| Echo the device's own run | Not built. It is the only step that would remove most of the difference. But a cursor's mark travels in the field that has a change's time, which the run's cells need, so both clients would have to change |

After the first of those, the ratios were 1.29, 1.46 and 1.27 for one return, 1.49, 1.23 and 1.91 for the median of 200, and 1.72, 1.79 and 2.19 for their p99. **So the target holds for one return, and is missed for 200 at once.**
The part's p99 is nearly twice its median, as in a single queue. In the first profile, folding and unpacking pages ahead took 1.55 s of the leader's 3.45, which is more than the scopes did. We would next try to keep both out of a storm in a large space.

The pool's count is within a tenth of the heap that an index takes: 21.4 MB against 23.3 when new, and 38.6 against 41.4 after 30,000 reassignments.
The index that was read last can exceed the bound. With a bound of 2 MB, and 100,000 labels that were each used once in a tail that was never folded, it reached 42 MB, since each rebuild replays that tail.

## Held edits

A part's feed has no edits, so a device did not see that the server had applied one that a restore had held. To ask again at each change would have a Sync in a busy depot ask for ever.
So both clients ask only once their records hold all of the edit's ops. An edit to a record outside the scope still waits for the next connection.
