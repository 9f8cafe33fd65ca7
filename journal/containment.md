# One budget, and quotas that a shard can decide

> **Partly replaced** in the second core. The budget stands, but it no longer prices merges or rules, and the leader now judges quotas: see [receipts and held edits](verdicts.md).

## The problem

[The first defences](hostile-clients.md) gave each resource its own limit. A review then found six ways round them, all within the documented limits. Two accepted
requests took every replica past 8 GiB, and did so again at each restart. A read-only token for another space stalled a shard for minutes. One read of a stored edit killed the node that served it.
What they had in common was that a limit counted the bytes that were sent, while the cost lay in what those bytes met on the server.

## The choices

The options here were reasoned. Only the chosen ones were built.

- **One account for each subject on each node**, to which memory, time and turns are charged wherever they are spent. It replaced five semaphores. A fixed share for each subject would waste a quiet node or
  overfill a busy one, so a subject may hold a third as much as is still free.
- **A conflict does not repeat a large value.** The first conflict that a cell loses holds it. A quota on conflicts would have had to drop some, or to reject an edit for what somebody else had written.
- **A forbidden edit leaves nothing in the space.** Its verdict is kept with its subject, in a list of bounded length.
- **Quotas are measured by a read, and decided by the log.** Apply reads no record, so it cannot know how large one is. It counts the bytes written, and every few MiB asks the proposer to measure the space.
  Rejecting by that count alone would have punished overwriting as if it were growth.
- **A proposal is bounded in ops, and not only in bytes**, since edits compress. `go run ./lab/bench/node costs` searches for the edits that cost the most for each byte sent.

## What is left of each attack

`make bench-contain` runs each attack for 15 s against three nodes of two cores with one shard, and times the acks of another group on that shard. P17 allows 250 ms at p99.

This is one run at `8eac0e9` on a quiet machine, with eight cores for the nodes, the attacker and the other group together. The last column is
from a run on a machine with two to seven times more work than cores.

| Attack | Ack p99, ms | A node's peak memory, MB | Ack p99 on the busy machine |
|---|---|---|---|
| None | 5 | 51 | 6 |
| `conflicts` | 66 | 601 | 41 |
| `rules` | 14 | 211 | 14 |
| `forbidden` | 7 | 82 | 8 |
| `repeats` | 72 | 295 | 41 |
| `amplified` | 151 | 384 | 159 |
| `unread` | 105 | 588 | 100 |
| `followers` | 130 | 715 | 184 |
| `json` | **592** | 306 | 168 |
| `bytes` | 189 | 936 | 137 |
| `edits` | 35 | 129 | 59 |
| `spaces` | 41 | 559 | 58 |
| `packed` | 187 | 394 | 239 |
| `parts` | **316** | 176 | **5,295**, and 118 when run again to take a profile |
| `churn` | 66 | 344 | 165 |

No attack stops a node or takes it past 1 GiB. But `json` and `parts` missed P17 in that run.

## Three attacks that missed

Our first guess was a wait, since under `parts` a node used only an eighth of a core. Listing each slow ack with its time (`-v`) showed that nearly all fell in the attack's first two seconds. An execution trace then
showed dozens of goroutines, each copying a large body into new memory, and the rest waiting behind them for a core or for the garbage collector. The budget bounded the memory that those bodies held, and the
work of decoding them. It did not bound how fast they came in, and an average over 15 s hid the burst.

A subject's large messages are now read at a steady 50 MB a second, by one function for HTTP and for devices. Reading them one at a time would let one slow link hold up the subject's others (reasoned).

These are three runs of each on a quiet machine, with eight cores for each attack. The first three attacks ran side by side.

| Ack p99, ms | Before | After |
|---|---|---|
| `json` | **337**, 149, 223 | 35, 28, 146 |
| `parts` | **331**, 36, 51 | 13, 10, 10 |
| `moves` | 228, 129, 152 | 137, 141, 140 |
| `videos` | not run | 234, 106, 160 |

Nothing was changed for `moves`, which passes on a quiet machine. With five times more work than cores it once gave 2,727 ms. `videos` has little margin. The other attacks were not run again.

## Tiny merges, and a second full run

[The second audit](second-audit.md) sent edits of 4,096 small ops, each of which merged into a text and a set of 60 KB. We added that attack as `merges`, and it was far worse than the audit had seen: the other group's
ack p99 was **6 to 7 s** on a quiet machine. Each op of a few bytes was allowed to read 64 KiB more than its own size, whether that was text or thousands of items, and nobody was charged for it. The work is also done again by each read until the space is folded.

| Option | |
|---|---|
| Allow a merge only a few times the size of its write | A technician who types into empty notes would conflict with a colleague's page of text. Reasoned |
| Let a large write prepay a number of merges | A backlog of keystrokes would use them up. Reasoned |
| Time the merges and charge their author | They run on the replicas, and the author may use any gateway. Reasoned |
| **Shrink the allowance along an edit, count items, and charge for the worst case in advance** | Built |

The first op of an edit keeps its 64 KiB, and from the sixteenth on each has 4 KiB. An item counts as 64 bytes. The stored text is now scanned instead of being cut into a list. The worst merges that we could write take 0.4 to 1.4 ms on a busy machine, and
are priced at 0.33 ms, because honest writers pay the same. A merge that clashes no longer stores large values that its writer has not paid for.

Then we ran every attack three times at `3e32927`, on a quiet machine, four at a time with eight cores each. Four attacks missed. We changed these things, and ran those four again at `b7a0cb4`:

- A read of one record built every conflict in its tail and threw them away, and a page of conflicts read the record again for each one. Both were waste.
- A subject may run one heavy read at a time, but a read counted as heavy only by the memory that it used. One that only merged used none, so a subject could run many at once.
- While both of a node's cores are busy, Go looks at the network only every 10 ms. A heavy read, and any replay of merges, now sleeps briefly every 2 ms. Our first version slept for 1 µs, which is over before the scheduler looks for other work (reasoned).
- A subject's large moves, and its downloads of large records, are now spaced out.

| Attack | Ack p99 at `3e32927`, ms | At `b7a0cb4` | A node's peak memory, MB |
|---|---|---|---|
| None | 7, 8, 8 | | 58 |
| `conflicts` | **331, 400, 381** | 92, 50, 64 | 646 |
| `merges` | 178, 146, **480** | 140, 153, 170 | 303 |
| `moves` | **286**, 133, 189 | **499, 325, 364** | 465 |
| `followers` | 244, **454, 399** | **505, 276, 332** | 759 |
| `rules` | 25, 26, 25 | | 223 |
| `forbidden` | 15, 18, 19 | | 85 |
| `repeats` | 56, 49, 54 | | 308 |
| `amplified` | 191, 137, 147 | | 419 |
| `photos` | 48, 80, 69 | | 82 |
| `videos` | 152, 137, 90 | | 136 |
| `unread` | 159, 96, 133 | | 587 |
| `json` | 29, 30, 30 | | 313 |
| `bytes` | 119, 72, 75 | | 910 |
| `edits` | 35, 35, 32 | | 145 |
| `spaces` | 57, 53, 64 | | 475 |
| `packed` | 158, 137, 126 | | 654 |
| `parts` | 8, 9, 8 | | 214 |
| `churn` | 66, 70, 72 | | 370 |

`amplified` is the audit's other attack, one edit of 4,096 ops on a value of 1 MB.

**`moves` got worse, and `followers` did not improve.** Between the two runs the index was packed into blocks, and a profile showed that finishing a move now decoded a block for each of its 4,000 records. It now looks them all up in one pass. We had not timed that on a quiet machine.
The slow acks of `followers` all fall in the second in which its 3,000 devices connect. We had not found what they wait for, and spacing out moves and downloads had shown no gain in either attack.

## A third full run

We took execution traces of all three nodes, and listed for each 50 ms which goroutines ran and how many were waiting for a core. That showed five faults in the server and one in the benchmark.

**Moves were spaced by each node, and not by the shard.** The attacker uses three nodes, so three large moves reached the shard together, and an edit waited behind all of their steps.
The shard's leader now takes one such step at a time, and then rests for twice as long as it took. We considered making the steps cheaper, but that would only have raised the number of nodes that an attacker needs (reasoned).

**A subject's waiters woke each other without end.** When a subject had used up its time, each of its 1,000 connections slept until the next turn. One got it, and the rest slept again. That was nearly half of what the connections of `followers` cost. They now wait in line.

**Pages just under 1 MiB were not paced.** With the waiters fixed, one run of `followers` got worse, at 525 ms. Its pages have 1,000,000 bytes, and both the pacing of downloads and the test for a heavy read began at 1,048,576. The leader spent both cores
on copying them. The replica that answers now paces every page of over 64 KiB, however many gateways ask.

**Every read of a space copied all of its pending rows, while Apply waited.** This came in with [batched writes](live-edits.md), and we noticed it in a profile of `repeats`. We wrote a new attack for it, `rereads`, which **held up the shard for more than ten seconds**.
A shard now writes its rows back once reads have copied 2 MiB of them.

**All the edits that found a space unmeasured measured it at once.** With the copying fixed, `rereads` still gave 353, 99 and 216 ms. Dozens of requests each read the same 8 MiB of log, and the meter never looked at them. A subject now asks for one measurement at a time, and a long one counts as heavy.

**The benchmark timed its own scheduler.** The bystanders ran in the attacker's process. When that started 3,000 goroutines, their acks were late by 150 ms or more while all three nodes were idle. They now run in a process of their own, on the same cores. The attacks, the schedule and the limit are unchanged.
**It is this change, and none to the server, that makes `followers` pass:**

| `followers`, ack p99 in ms | Server at `d22e607` | With the first four fixes | With all five |
|---|---|---|---|
| Bystanders in the attacker's process | **453, 293, 260** | **298**, 236, 222 | **303, 302, 327** |
| Bystanders in their own | 101, 29, 27 | not run | 20, 31, 22 |

These are the runs with the bystanders in their own process, on a quiet machine, four at a time with eight cores each. "After" is the change that ends at `92d2621`, before its last rebase.

| Attack | Ack p99 at `d22e607`, ms | After | A node's peak memory after, MB |
|---|---|---|---|
| None | | 8 | 67 |
| `moves` | **256**, 176, 130 | 69, 68, 64, and 205† | 446 |
| `followers` | 101, 29, 27 | 20, 31, 22, and 67† | 1,153 (1,848 before) |
| `rereads` | **over 10,000 twice, and 9,277** | 72, 72, 65 | 967 |
| `bytes` | **575**, 54, 59 | 55, 57, 59, and **1,321**† | 2,532 |
| `conflicts` | | 52, 63 | 1,389 |
| `unread` | | 19, 21, 21 | 909 |
| `videos` | | 12, 13, 13 | 139 |
| `merges` | | 118 | 260 |
| `packed` | | 91 | 1,449 |
| `churn` | | 60 | 398 |
| `spaces` | | 50 | 538 |
| `repeats` | | 35 | 289 |
| `photos` | | 34 | 90 |
| `edits` | | 29 | 202 |
| `json` | | 28 | 317 |
| `amplified` | | 25 | 513 |
| `rules` | | 22 | 250 |
| `forbidden` | | 12 | 97 |
| `parts` | | 8 | 226 |

† The first run on a newly started virtual machine, whose host was also short of CPU: its cores waited 46 s in all during those 17 s.

**`bytes` was not fixed then** ([it has been since](bugs/large-edits-slow-other-groups.md)). It missed in the first run on each of three new virtual machines (663, 575 and 1,321 ms), and passed in all ten later runs. Its peak memory has gone from 0.9 GB to 2.5 GB, because the
garbage collector now lets a heap grow fivefold when the machine has memory to spare, and this one had 125 GB. The same attack with `GOGC=100`, side by side with the run of 1,321 ms, gave 228 ms and 1,025 MB.
Our guess is that memory which a virtual machine has never touched is slow to get. We did not confirm that. The next thing to try is to size the collector's extra room by the part of the heap that has pointers, since
large buffers cost it almost nothing. That needs the cost of a live edit to be measured again.

## Devices among the bystanders

The bystanders used only HTTP, which has no lanes. There are now also nine Go clients that make small edits, and three whose edits have 20 KB and so queue as backlogs do. Each kind has its own p99, and each must be within 250 ms.

An independent test had suspected that one subject's pushes could fill a lane while they wait for that subject's turn at the leader. The case `rivals` tries that, with 36 devices that merge long texts in 18 spaces.
Its first run, on cores that tests were also using, gave the large edits 1,032 ms against 275 for the others. So we built a limit, in the commit "Let one subject hold only half of a lane's places". On cores of their own it gained nothing, and it was removed:

| P99 of the large edits, ms, on a busy machine | Without the limit | With it |
|---|---|---|
| Texts of 20 KB, on four cores | 53, 50 | 51, 39 |
| Texts of 60 KB, on four cores | 48, 82 | 43, 62 |
| Texts of 28 KB, on two cores | 58, 70 | 65, 126 |

We think that the gateway already does enough: a subject queues only 16 ms of priced work for a shard, and groups take turns for the next free place.

## The whole run on release 0.5

`make bench-contain` ran whole on a quiet machine of 32 cores, at 68f87f130, with its limits unchanged. **All 24 cases passed,** in eight minutes. Each figure is the worst of the three kinds of bystander.

| Case | Ack p99, in ms | The largest node, in MB |
|---|---|---|
| No attack | 15 | 152 |
| `moves` | 160 | 1,565 |
| `repeats` | 93 | 512 |
| `guest`; `far-guest` | 78; 72 | 1,320; 650 |
| `bytes` | 71 | 1,306 |
| `photos` | 69 | 174 |
| `unread`; `followers`; `packed` | 67; 65; 64 | 1,207; 743; 1,001 |
| `rereads` | 54 | 1,142 |
| `idle` | 31 | 3,174, of the 4,096 allowed |
| The other twelve | At most 32 | At most 1,117 |

They also passed at a61c5d203, in three parts that ran side by side on ten cores each and shared a disk. The worst there were `photos` at 137 ms and `videos` at 131, and `moves` had 72. So it has passed twice, and `moves` varies by a factor of two.
The case `parts` prints nothing of what its attacker got, so its row does not show that the attack took effect.
