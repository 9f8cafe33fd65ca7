# One entry for all of a shard's spaces

All figures are from a busy machine, and most are single runs. Counts of commits are exact.

## The problem

A transaction changed one space, and a device's order (P5) let the next begin only once the last was committed. So each change of space cost a commit,
even within one group. `docs/spaces.md` advises keeping a job's price in a second space, and an app that does so changes space at nearly every save.

- 2,000 edits in turn took 2,006 proposals and 10 s, against 6 and 0.6 s in two blocks.
- Above 78 ms a commit, the 128 runs of one call no longer fitted in its 10 s. The call brought no outcomes, its repeat paid for each decided run again, and the backlog **stalled**.
- Such a push kept one of its shard's two places for 1,024 commits, so two tablets held up every other group.
- Each live edit had an entry of its own, and a new goroutine that had to grow a deep stack.

## What we built, and what each part gained

| Change | By itself |
|---|---|
| A call answers after 50 ms, or after an error, with the outcomes that it has. A push that follows a failed one is looked up first | 400 edits in turn, with nodes 100 ms apart: from a stall to 42 s, which is one commit each |
| Every submission gives up its place after a turn of 50 ms | Another group's 500 edits behind two such tablets: from 5.5 s to 0.15 s, against 0.11 s alone |
| One pass decides a push on all of the shard's spaces, and one entry carries it | Those 400 edits: 0.6 s. The 2,000: 6 proposals and 0.33 s, against 0.32 s in blocks |
| A space's short runs become one change | We undid this alone later. `spaces-2-one-group` then takes 1.8 times the plain return and not 1.2, and the nodes 550 ms of CPU and not 360. For 500 edits in turn, the tablet receives 25 kB and not 5 |
| A busy shard's small transactions share an entry | 2,700 live edits a second take 990 entries, and 450 µs each in place of 481. The median ack went from 17.7 to 18.7 ms |

| Shape of `make bench-returns`, against the plain return | Before | After |
|---|---|---|
| `spaces-2-one-group` | 4.9 | 1.1, 1.1, 1.7 |
| `spaces-2-alternating` | 12.8 | 1.3, 1.3, 1.4 |
| `spaces-5` | 2.8 | 1.1, 1.4 |

| `small-storm.yaml` with `data.depot_records=2000`, on 8 cores: synced p50; p99 | `edits.depot=0` | `edits.depot=0.1` |
|---|---|---|
| Before | 47; 139 ms | 24; 57 s |
| One pass | 53; 152 ms | 153; 959 ms, with a generator that was 125 ms late |
| And joined runs are compressed before the transaction begins | 47; 123 ms, and 57; 193 ms | 63; 253 ms, and 60; 234 ms |
| With the other changes of this release, three times in turn | 46; 119 ms, 44; 127 ms, and 40; 119 ms | 77; 359 ms, 61; 207 ms, and 68; 243 ms |

So the target of 1.5 times is missed: the p99 is 1.6 to 3.0 times as long. That gap is partly real work. Each edit to a depot reaches 300 devices and not 10, and a returning device has the depot's edits to fetch.

## The entry

A batch is a list of groups, and a group is transactions that are installed together or not at all. A push is one group. Live edits that share an entry are a group each,
so one that is stale does not undo its neighbours. A replica checks the whole entry, and then installs what has passed under one lock.
Installing them one by one would be wrong: the store may write back after any of them, with the entry's index, and a crash would then lose the rest on that replica alone.

## The pass

We first thought of deciding each space's edits in one go, and throwing the work away if any space stopped. But a stop is ordinary, since every edit to a moved record is one,
and throwing work away drops the space's marks. So a run's state became a struct, and the pass goes edit by edit in the device's order, with a transaction open on each space.
A stop then leaves exactly the front of the queue decided. A test plays random histories both ways, and compares verdicts, results, notes and records.

A joined change is not the run that the device sent, so it comes back whole and not as an echo. That was still fewer bytes than an echo for each run: 17 kB against 26. Runs of over 8 KB are left as they came.
Compressing the joined edits was a quarter of the time for which a push held its depot, until it moved out of the transaction.

A subject's budget still charged each run as a commit. With 30,000 edits in turn, that slowed the return to 1.7 times the plain one. A run that will be joined now costs what an edit does, and the ratio is 1.3.

**The commits had also been a limit.** With them gone, one token made 120,000 new spaces in 15 s and not 6,000. The node then took 1.6 GB, and another group's ack p99 was up to 1.5 s (`go run ./lab/bench/node -attacks spaces contain`).
Each further space of a push now has a price of its own, and a new one four times that. The token then gets 9,000, the node takes 0.2 GB, and the p99 is 27 to 34 ms, against 23 before all this.

A forbidden run never shares a pass with another group. Otherwise any token could keep a stranger's space waiting for heavy work in its own.

## Who goes next

| Option | Verdict |
|---|---|
| One goroutine for each shard decides everything | Reasoned, and not built. One cold space, or one heavy edit, would hold up every group on the shard, and a shard could use only one core |
| Lock a push's spaces in order of name | Reasoned. Crews that share a depot would take a commit each, and would keep their own spaces locked while they waited |
| **A job waits in the queue of each of its spaces, and a round takes every job that it can** | Built. One commit takes the pushes of all the crews that have waited for a depot. A job reserves its spaces only once it is the first in all of their queues |

## Live edits

These are three nodes of one core, with 6,000 devices, 6 shards and 2,700 edits a second, and records that fit in the cache. The figures are µs on all replicas, from profiles.

| | Entries a second | Raft, log and peers | Gateway, transaction and receipts | All | Median ack |
|---|---|---|---|---|---|
| Before | 2,708 | 106 | 136 | 515 | 15.8 ms |
| Rounds on goroutines that are kept, an entry for each edit | 2,700 | 106 | 115 | 481 | 17.7 ms |
| **And shared entries** | 991 | 65 | 118 | 450 | 18.7 ms |
| And the gateway starts its pushes together, every 10 ms | 907 | 74 | 114 | 457 | 28.2 ms |
| That timer, with an entry for each edit | 2,697 | 108 | 111 | 495 | 28.2 ms |

An entry gathers only while two others of its shard are in flight, and for at most 10 ms. So a quiet shard waits for nothing.

**A wrong guess.** The profile of these stages is flat, and mostly cache misses. We expected that deciding 10 ms of edits back to back would find the code warm, and halve it. It gained nothing that we could measure,
and made every ack 10 ms later. At this density a tick has about nine edits, each in another space, and it is their data that is cold. The trial is the commit "Try starting a node's pushes together, every 10 ms".

We left each push its timer and its own verdict frame. The timer was below 2 µs in every profile.

## What is left

A device still sent a run for each stretch, and such short runs hardly compress: 61 kB against 14 for the same 2,000 edits. [Weaves](weaves.md) have since cured that.
