# When more arrives than a node can take

> **Partly replaced.** Work now also gives way to [a measured shortage of CPU](pressure.md), and a node admits more backlog work at a time.

## The problem

Nothing told backlogs to slow down. Each shard had its own queue, so a node with twelve shards let in twelve queues' worth of work, and
folds ran whenever they fell due. Go's scheduler has no priorities, so a live edit waited behind all of that at every step.

We saw it first on three real machines of 4 cores, with a quarter of the fleet (`67bc277`). Live acks took 0.5 to 1.4 s at p99, and up to 20 s once folds fell due.
After the storm, sealing, folding and compacting took 3.2 of the 4 cores, and acks stayed at 450 ms.

## The choice

Work gives way in the order of who is waiting for it.

| Work | Who waits | What happens to it |
|---|---|---|
| A live edit | Somebody at work | It passes every queue |
| A backlog | A device that has just returned | It goes through one window for the node, of 1,024 edits for each core. Its place comes back more slowly while folds lag |
| A change, on its way to other devices | Nobody in particular | In a storm it waits 250 ms, so that several share a write |
| A fold | Nobody | In a storm it waits for twice the tail. While people are at work, its worker rests after it |

The loop closes through the length of the tails. If folds fall behind, tails grow. A longer tail costs less to fold for each edit, and earns the worker a shorter rest.
Past four times the usual length the window slows down, until backlogs come no faster than they can be folded.

A storm is more than 8,000 applied edits a second for each core. We considered the machine's idle time instead. But in a container that figure is the host's, and on a shared
machine a neighbour would then decide how fresh changes are. This was reasoned, and not tried.

## The window

`lab/bench/node -overload 12s overload` sends three nodes of 2 cores four times the storm's rate. These are three runs of each, in turn, on a quiet machine, of `837973e` as it was before the fleet sent bases. Every edit was checked.

| | Live ack p99 | Edits a second, in the last 3 s of the overload | Fold debt then |
|---|---|---|---|
| A queue for each shard, with the window made boundless | 235, 266 and 320 ms | 203,000 to 242,000 | 3.7 to 4.1 million |
| **One window for the node** | 151, 167 and 169 ms | 172,000 to 201,000 | 2.3 to 2.7 million |

The window costs a sixth of the throughput, and takes over a third off the wait of live edits. A place in it is given back after 100 ms (250 in those runs) whatever has become of the push, so a slow
disk or a stalled shard cannot hold a node below the storm's own rate.

## Ten minutes, and the short backlogs

We ran `lab/bench/node -cores 1 -overload 10m` once, with 5.7 million records on each node and `--history-bytes` at 256 MiB. The machine was shared, and its load reached 230 on 32 cores,
so the nodes got about half of their cores. **The run therefore says nothing about throughput or latency.** We stopped it after 16 minutes, while its queue was draining by itself, so its final checks did not run.

- History stayed within its budget, at 232 MB, and the write-ahead log between 515 and 530 MB. The store grew from 2.0 to 3.9 GB, with the new records, the conflicts and 39 million edits in tails.
- A node held 2.7 GB of memory at the end, and requests held a third of their budget.
- **It found a trap.** The starved cluster dropped its connections once. Devices that were at work came back with more than 32 edits, which made them backlogs, behind 3,000 long ones. Their acks then
  took up to 7 minutes, and by the time that one was served it had a backlog again.

So each shard now has a second queue, for backlogs of up to 256 edits. That has a test, but the long run has not been repeated.

## With bases

Bases make a fold of a long tail dearer, so we ran `-overload 24s` again, on the shared machine at a load of about 100. Two things changed as a result.

- Folds that lagged still rested for half of the time, so backlogs were being slowed while cores were idle. They no longer rest.
- Late in the run, live acks took up to a minute. A space's conflicts counted toward the size at which its quota is checked record by record, and every writer of the space then read its whole tail.
  With conflicts left out, the run's ack p99 went from 25 s to 295 ms. Those are single runs, and the machine's load was not steady.

The last run had no violation, and recovered by itself: it drained at 58 s and had folded 62 s later, with at most 1.5 GB on a node. Its throughput fell from 158,000 edits a second to 128,000 during
the overload, as the folds that had been put off began. **So "within 10% of its best" is missed,** and level memory over ten minutes has not been shown.

## Ten minutes again, and a queue that took all the memory

We repeated the ten minutes at `b578b2d`. The machine was again shared, at a load of 140 to 350 on 32 cores, and the three nodes got about two cores between them.

For 400 s they applied mostly 50,000 to 90,000 edits a second, with live acks of 0.2 to 0.8 s at p99. Then about 900 devices were waiting on each node, and **their backlogs filled the node's whole budget.** Each subject was well within
its own share, so nothing had stopped them. Nodes then closed the connections of devices that were at work, and live acks passed 100 s. The machine also stalled for a minute at about that time, but the nodes did not recover when it did.
We stopped the run at 625 s, with 2.2 to 2.4 GB on each node.

So long backlogs now have a budget of their own, of half the node's, which subjects share by the same rule. We did not simply refuse them when the node is half full, because three greedy subjects could then keep everybody's backlogs out.
A device that finds the queue full waits for 15 s, not 2, since the queue is then minutes long.

With that change we ran four minutes, with 2,000 records in a space and half the usual `--memory-bytes`, so that the queue would fill sooner.
That was `5f7e9e3`, just before it was rebased, at a load of about 160. The run finished, and all 30 million edits passed their checks.

| From second | Edits a second | Cores that the three nodes got | Live ack p99, ms | Devices waiting | GB on the largest node |
|---|---|---|---|---|---|
| 0 | 60,600 | 1.3 | 930 | 510 | 2.1 |
| 70 | 50,100 | 1.3 | 5,046 | 1,143 | 2.9 |
| 143 | 47,700 | 1.4 | 7,307 | 1,826 | 3.7 |
| 216 | 48,000 | 1.9 | 999 | 1,916 | 3.8 |
| 289 | 52,100 | 1.8 | 942 | 1,569 | 3.9 |
| 362 | 52,300 | 2.0 | 586 | 1,084 | 3.9 |
| 435 | 56,800 | 2.6 | 338 | 464 | 4.0 |

We saw no connection closed for lack of memory. The queue drained by itself at 662 s, though its last 460 devices went at under half of that rate, and the postponed folds were done 205 s later. Memory was level once the queue was full.
**Throughput fell by 21% from its best, so that target is still missed,** and a starved machine cannot show whether a quiet one would meet it. We expect not: the best is at the start, while folds are put off, and they later took over a quarter of a node.
