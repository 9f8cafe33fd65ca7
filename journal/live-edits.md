# Halving the CPU for a live edit

> **Partly replaced** in the second core. A shard still buffers its writes. The figures are from before the leader decided each edit: see [the leader's transactions](leader-transactions.md).

**Decision.** A shard holds its writes in memory, and gives them to Pebble in one batch every 10 s. With cheaper delivery, fewer garbage collections and huge pages, that
brought a live edit to half of the old server's CPU. [The first attempt](cache-misses.md) had not been enough.

## The problem

A live edit took 0.65 of the CPU that it took on the old server, `073fe4a`, and the target is half. On [twelve nodes](twelve-nodes.md) an ordinary day used all of the CPU, and each garbage collection stalled acks.
We began from two profiles of `4dc4246`: one of a real node on an ordinary day, and one of `lab/bench/node live`.

| Share of the process's CPU | Real node | Benchmark |
|---|---|---|
| Writes to devices, inside the kernel | 16% | 36% |
| The rest of delivery: the feed, queues and framing | 9% | 9% |
| Inserts into Pebble's memtable | 6% | 9% |
| Pebble's flushes and compactions | 13% | None: the run is too short |
| Deciding, on three replicas | 8% | 6% |
| Reading and validating the edit, and proposing it | 12% | 12% |
| The log | 3% | 3% |

## Pebble sees an edit late

An edit put three keys into the memtable of each replica: its change, its writer's progress and the applied index. Sealing later added a fourth, to delete the first. An insert
took 6 µs, nearly all of it cache misses, and compactions then paid for each key again. But the edit is durable already, in Raft's log.

| Option | |
|---|---|
| Derive a writer's progress from the log | Reasoned: saves one key of four, and backups, splits and expiry would all have to know |
| Keep each space's tail in memory until it is sealed | Reasoned: a seal would then be stored ahead of the applied index, so each space would need its own. Commands span spaces, so a replay could give other verdicts |
| Keep the shard's batch open until somebody reads | Reasoned [before](cache-misses.md): in a storm a device reads every 20 ms, so nothing would gather |
| **Keep the shard's writes in memory, and let readers see them there** | Built |

A shard writes back every 10 s, in one sorted batch. A row that was written twice is stored only once, and a space's small changes share a key. Pebble always holds the whole shard as of some entry of Raft's log, so after a crash
the replica applies the later entries again, just as it did before.

This works because nearly every read is of one space. Such a read copies that space's pending rows into one of Pebble's indexed batches, and Pebble merges that with what it has stored. The code that reads needed only one change: one key may now hold several of a space's changes.

In the benchmark's profile, inserts fell from 9% to 0.5%, and all of applying from 18% to 9%. A flush has about a fifth as many keys from live edits (reasoned).

Two things that we had not foreseen:

- The first version wrote the pending rows back before any read other than a device's, and the fleet's own checker reads logs all the time. We counted the causes, and two write-backs in three were for reads. A read can now say that it looks at one space.
- A test expected a backlog to be folded by the time that another device asked for it. It was not, because sealing and folding see only what has been written back. With few live edits there is nothing to gain by waiting, so a shard then writes back as soon as a seal is due.

## Delivery

- **The author's copy of the change now shares a socket write with its verdict.** The *hub* is the part of a node that hands changes to its devices. A change reached the node's own hub through a stream and a goroutine, which usually ran after the verdict had been written. The replica now calls the hub directly. That should save one write in fifteen, though we did not count them.
- **Prefetching.** The hub has the processor load all of a space's connections into its cache before it touches the first. The pacer, which makes the socket writes, loads the next connection while it writes to the present one. Publishing fell from 3.5% of the profile to 1.4%. Our first
  version took the addresses of fields, and so waited for memory anyway: Go checks a pointer for nil by reading through it.
- **Goroutines that decide pushes are used again.** Growing a new one's stack was 2% of the profile.

We measured the system calls alone: 120 bytes to each of 100 sockets among 8,000, on loopback, with the five ways taking turns on a busy machine.

| | µs for a write, in two runs | |
|---|---|---|
| `write` | 9.9, 10.1 | |
| **`sendto`** | 9.3, 9.4 | Kept, since it is one line |
| `sendto`, with CUBIC in place of BBR | 9.2, 9.3 | No gain |
| io_uring, 100 at a time | 8.5, 8.8 | Not built: see below |
| The same, with registered descriptors | 8.4, 8.9 | |

io_uring would save 3% of the benchmark and about 1% on a real node, and no packet. For that, every connection in a round would have to stay locked until the round was submitted, and many containers forbid the call.

## The collector

On a real node a mark phase took 380 to 550 ms, once in 6 to 13 s. We had guessed that half of that was the stacks of 15,000 idle goroutines. The profiles say a quarter, so we kept [one goroutine for each connection](sockets.md).
The rest was pointers. Of 1.7 million objects, 570,000 were the ids of list items' parents, and 130,000 were small rows, each a string of its own. Both now lie end to end in one block for each table.

The node also used 3 GB of its 16. It now [lets the heap grow](../internal/ops/cli/memory.go) to five times what is live, within half of its memory and half of what the machine has available.
That had a cost that we did not expect: an idle connection with TLS held 26.5 KB and not 22.5, because its objects were scattered among more garbage. A heap under 256 MiB therefore keeps Go's default.
On a large node, an idle connection still takes that sixth more. We have not timed a collection on a real node since these changes.

## Huge pages

[An earlier trial](twelve-nodes.md) turned huge pages on for running nodes, and saw no gain. We now think that it measured nothing, since the kernel converts only 1.6 MB a second of what a process already has.

| Way to get them | |
|---|---|
| Ask the operator to enable them for the whole machine | It works for those who read the page |
| Find the heap in `/proc/self/maps` every few seconds, and have the kernel convert it | Measured below. Converting blocks the process, which may explain one run's ack p99 of 144 ms |
| **Allocate the heap's addresses at the start, advise the kernel, and free them** | Kept, and [later removed](bugs/large-edits-slow-other-groups.md). Nine tenths of a busy node's memory is then in huge pages |

A node that goes quiet withdraws the advice, so an idle connection takes no more memory than before. An empty node takes 55 MB, where it took 43. On a machine whose memory is fragmented, a fault may have to wait while the kernel makes a huge page. We have not measured that.

## The results

Four clusters ran side by side on one otherwise quiet machine, three times. They crowd each other, so compare the rows, and not these figures with others. That also made every ack p99 50 to 140 ms.

| | µs for an edit | Against the first |
|---|---|---|
| `e0e11ce` | 704, 694, 674 | |
| With late writes to Pebble, the echo, the first prefetching, `sendto` and the collector's pace | 631, 608, 588 | 0.88 |
| That, with huge pages | 591, 566, 553 | 0.82 |
| That, without huge pages, and with each change held for 50 ms | 587, 573, 562 | 0.83 |

With everything on this page, `15b407d` and the old server were timed in turn on a quiet machine. That commit also has separate work on the index and on folds.

| | µs for an edit | Ack p99, ms | Delivery p99, ms |
|---|---|---|---|
| `073fe4a`, with the benchmark added | 1,159, 1,152, 1,137 | 16 to 22 | 1,012 to 1,016 |
| `15b407d` | 563, 552, 604 | 27 to 32 | 23 to 28 |

That is 0.49 at the median, so **the target of half is met, but one run of three missed it**. The further aim, of 1.5 times an estimated floor of 220 to 244 µs, is far off: writes to devices alone are over a third of what is left. Changes are not held for 50 ms by default,
since the gain is small beside what it adds to delivery.

## After a restart

A replica that had just opened looked each edit's ids up on the disk, until it had done enough of that to justify reading a space's whole index. At full size, acks took about 10 s for a minute. The index has since been packed into blocks, and a
replica now also loads it in the background. With 5,000 records and the files in memory, a space's first 50 edits took 2.4 and 3.4 ms to apply when cold. They take 0.4 and 0.5 ms after 0.8 to 1.2 ms of loading. We have not run it at full size.

## What was not kept

We also timed ways to sync the log, 500 writes of 6 to 8 KB each, in turn on a busy machine.

| | CPU, µs | Median wait, µs |
|---|---|---|
| **Append, then `fdatasync`** | 201 | 1,050 |
| Into a file made with `fallocate` | 158 | 796 |
| Over zeros that were written beforehand | 139 | 647 |
| The same with `O_DIRECT` and `O_DSYNC` | 138 | 596 |

The best would save 1% of a real node's CPU. It would write each byte twice, and [the reasons against files of a fixed size](core.md#the-log) still hold.
