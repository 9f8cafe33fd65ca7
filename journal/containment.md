# One budget, and quotas that a shard can decide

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

**`moves` got worse, and `followers` did not improve.** Between the two runs the index was packed into blocks, and a profile showed that finishing a move now decoded a block for each of its 4,000 records. It now looks them all up in one pass. We have not timed that on a quiet machine.
The slow acks of `followers` all fall in the second in which its 3,000 devices connect. We have not found what they wait for, and spacing out moves and downloads has shown no gain in either attack.
