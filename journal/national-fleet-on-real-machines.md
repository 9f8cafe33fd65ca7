# The national fleet on real machines

## The questions

One machine of 32 cores has played only a thousandth of `national.yaml`. Three nodes at their full size, with their generators, already need 48 cores and over 100 GB of disk. So these questions need more machines:

1. Does a node of 8 cores keep up when it holds its full 50 million records and 33,000 connections, and where does its time go? Three nodes and three generators can answer that, with a sixth of the fleet.
2. What are the times to synced with all 600,000 devices on 18 nodes, when nothing fails, when a zone is killed or cut off, and when every node is restarted in turn?
3. Is any acknowledged edit lost when a machine loses power under load?
4. Do the three incidents finish at full size?
5. What does an edit cost on 100 nodes, against 12?

## Method

The machines were virtual, with processors of uneven speed, and their network went through tunnels that took most of a core on a busy node. Nodes had default settings, TLS, auth and fsync. Each figure is from one run, with no SDK clients.
A process could open only 20,000 files, and a disk had 24 GB free. So 18 nodes could not hold 600,000 devices, and the runs were shaped to fit.

## Three nodes

At `99478cf6`, three nodes of 8 cores had a twelfth of the fleet at the full load for each core: 50,000 devices, 25 million records and 21,700 live edits a second. The long absence was one day, and its devices returned empty.

**The live edits alone overloaded them.** Acks took 15 s at p99, and an edit about 800 µs of CPU. Over a third of that went on [unpacking a whole page to read one record](cold-records.md). Small runs had hidden this, because all their pages fit in the cache.

**Then all three died within seconds, for want of file descriptors.** The reserve for the disk was a guess, and overload outgrew it. A node now closes connections instead. The three started again by hand with no repair, but that run's edits were not checked.

## Eighteen nodes

At `d9548619`, 18 nodes of 8 cores in three zones had Fernhollow's 180,000 devices and 90 million records, with 12 generators. The runs followed one another on the same data. [Performance](../docs/performance.md#on-real-machines) has their times.

- **The plain storm** used about 43 of the 144 cores. With its live edits and folding, that is 104 µs an edit.
- **A zone was killed** 28 s in, and started 20 s later. The longest stall of a group was 10 s, and devices reconnected 73,000 times. Half of the cluster's CPU was idle. That run's warm-up also had acks of 12 s with no fault, which we have not explained.
- **A zone was cut off** for 20 s, and then the nodes were restarted in turn, in one run with 50,000 returns in separate waves. Each restart took 6 to 7 s. The first began 5 s after the cut ended, so neither figure is free of the other.
- **`long-offline.yaml`** had acks of 28 s in its warm-up, around the time that version 6 was published. One generator's machine was lost before its report was fetched, so the figures are the range over the other eleven.

In profiles of the cut and the restarts, 14 to 16% of the CPU went on reading the heads of records, and in the restarts 11% on rebuilding marks from the log. That fits [new leaders starting cold](failing-over.md#the-queues), but we have not shown that it is the whole cause.

## The whole national fleet

At `5a8b1d16`, 48 nodes of 3 cores had all 600,000 devices, with 36 generators. That is the target's 144 cores, but the tunnels and the hosts took much of them, and the nodes got about 60. The long absence was left out, and its devices returned empty.

Loading 300 million records took about four minutes, and folding them six and a half more. Some 400,000 devices connected.
**The cluster then collapsed under the live edits, before any device returned.** Ten seconds into the warm-up it decided 8,400 edits a second, of 130,000 offered. A minute into the storm it decided 58.
We stopped it after about three minutes of the storm, so its edits were not checked. All 48 nodes were still alive.

Only one of eight nodes gave a profile. There, 30% of the CPU went on TLS handshakes and 16% on trying to reach leaders. Nodes changed a shard's voters 342 times during the run.
So reconnections seem to keep the overload going. We did not profile its start, and take that to be the cold pages of the first run.

## What we got wrong

- We expected a small slice with the same load for each core to predict a full node. What mattered was how many records it held for each byte of cache.
- We expected overload to slow the cluster. With mixed links and TLS, it stopped it.

## Not run

Questions 3 and 5 are unanswered. `bad-monday.yaml` and the rollback after ten million edits were not run at full size, and the national fleet met no fault.
