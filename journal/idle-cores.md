# Cores that idle while work waits

## The problem

A sixth of the national fleet collapsed on nine real nodes of three cores. Those used only 2.3 cores each, while one had 9,400 live pushes waiting, 1,843 transactions begun and standing back, and 3,050 connections waiting to be read.
The slice had never shown that, since its nodes have one core.

## Timer slack

A node asked the kernel for a millisecond of timer slack, to save wake-ups. But before an idle core of Go's takes the next goroutine of a busy one, it sleeps for 3 µs. Meanwhile it counts as looking for work, so no other core is woken.
That sleep had become a millisecond. Our [turnstiles](bugs/one-killed-node-stops-the-cluster.md) let waiters go one by one, so that is how nearly all work reaches an idle core in an overload.

We timed 3,000 goroutines that pass the node's turnstiles in a loop, and compute for 0.2 to 1.6 ms. The figures are the cores that were used, and in brackets those that did useful work.

| Slack | Of 3 cores | Of 8 |
|---|---|---|
| 1 ms, as it was | 1.8 (1.8) | 2.0 (1.7) |
| 50 µs, the kernel's own | 2.85 (2.6) | 6.75 (6.0) |
| **1 µs** | | 7.6 (6.9) |

A node of one core keeps the millisecond. We did not switch with the load, because setting it stops every thread, and would wait for one that is stuck in a sync.

**It is no cure for every overload.** One node of three cores in a storm used 2.8 of them either way, since a backlog keeps a core busy for long. Its live edits cost 359 µs before, and 352 after.
One of four cores peaked at 3.4 before and 3.9 after, but its generator could not keep up. So the gain on real nodes is not yet shown.

**A quiet node pays for it.** Three nodes with 900 devices and 200 edits a second used 0.28 cores each, against 0.21 with the millisecond and 0.26 with 50 µs. Their median ack was 5.6 ms and their median delivery 7.3, against 5.7 and 7.1 before any change on this page.
The machine was too busy for their p99s to mean anything.

## Syncs

A goroutine keeps its core during a system call, until Go's monitor has seen it there twice, and the monitor looks only every 10 ms while nothing needs it. So the core stood idle through each sync of the log.
A sync now [gives up its core at once](../internal/offcore/disk_linux.go), through two functions that the runtime keeps for gVisor. The other way was one more of Go's cores than the machine has. The kernel would then take turns between them, in slices of milliseconds, past every turnstile (reasoned). This change was not timed by itself.

## Finish before beginning

A transaction stood back after half a millisecond, and a live push with a cold record takes that long. It then waited behind all the others that had, while new ones were let in faster than those were let on. Pushes ran out of their 10 s with their spaces held.
While that line is long, a computation now runs for 20 ms before it first stands back.

## Keep the queue

When one backlog ran out of its 10 s, a gateway turned away all that waited behind it, so that a shard which is down holds no memory. In an overload that had thousands of devices send again, and lose their places (by reading).
They are now turned away only if the shard has answered no push meanwhile.

## Fewer moves

Each node had also sent 30,000 to 60,000 devices to other nodes, as leaders changed. A move costs a handshake and a catching up, which is about a minute of what it saves (reasoned from the profiles). A node under pressure now moves 20 devices a second for each core.
On the slice, a quarter of all handshakes were moves of devices whose links keep dropping. A device that has twice in a row lost its connection within 30 s no longer offers to move.
