# What waking up costs a node

## The problem

On 30 real nodes of four cores, 40,000 live edits a second took 830 µs each, and Go's profiles showed only 719. The profiler does not see Go's monitor thread, nor much of a switch between threads.
`/proc/PID/task/*/schedstat` does. On three nodes with 700 edits a second each, on a busy virtual machine, an edit made 11 switches. The monitor made five of them, and took 150 of 980 µs.

## The monitor

The monitor takes a core back from a goroutine that is stuck in a system call. It looks every 20 µs, and slows down only after 50 looks that have found nothing to do.
It sleeps while all cores are idle, and the next system call wakes it at full speed. A node with live edits goes idle and then syncs its log 200 times a second.

| Option | Result |
|---|---|
| A millisecond of timer slack on every thread | Saves most, but [eight cores then do the work of two](idle-cores.md#timer-slack) |
| Hide the calls on peers' sockets from the scheduler, as those of devices are | Not built. The syncs alone would wake it as often, and they must give up their core |
| Write the monitor's `timerslack_ns` in `/proc` | It needs `CAP_SYS_NICE`, which containers lack. We used it for trials: 100 and 300 µs saved little, and a millisecond saved two thirds of the monitor's time |
| Send the monitor a signal whose handler sets its slack | Not built. It needs assembly for each processor |
| **Give every thread a millisecond, and have goroutines take it from each thread that they run on** | Built. The monitor is then the only busy thread that keeps it |

On a quiet machine of 32 cores, nine nodes that could each use four had 6,000 devices and 1,300 edits a second each, as on the real ones. The two builds ran in turn, and every edit was checked.
These runs also took turns among [the paces below](#longer-waits), alike for both builds.

    NODES=9 CORES=4 SHARE=0.36 RECORDS=60 SERVE_FLAGS='--shards 36' lab/bench/live.sh bin/shapeshift --set 'fleet.links=[]'

The nodes shared 22 cores, which took a small change to that script.

| | Before | After |
|---|---|---|
| **The nodes' CPU, in seconds** | 221, 210, 208 | **207, 196, 194** |
| The monitor's µs for an edit | 33, 35, 37 | 19, 18, 18 |
| Switches of thread for an edit | 5.9, 6.0, 6.2 | 5.2, 5.2, 5.2 |
| Ack: median; p99, in ms | 29; 60 to 61 | 28 to 29; 60 to 61 |

That is 7%. On the busy machine, with half as many edits for each node, the monitor fell from 153 µs an edit to 35. It is a cost for each node, so larger nodes gain less.

## Reads that wait for the disk

We feared that a slower monitor would leave cores idle behind reads of the disk. So 32 goroutines on four cores each computed for 200 µs, and blocked for 1 ms one time in ten.
They used 2.6 cores with either monitor. While every core is taken, the monitor slows to 10 ms by itself, and never sees a short call twice. Only in one trial of sixteen did the quick monitor stay quick.

So those cores had always been idle. In the real nodes' rollback, about one goroutine was in such a call at any moment on each node, mostly for the scratch file.

- **A read now asks for what the kernel has cached, and gives up its core to wait for the rest,** as [a sync does](idle-cores.md#syncs). One that is cached costs the same single call.
- **A write to the scratch file is of whole pages.** A quarter of those blocked calls were writes. By reading, the kernel was fetching the old content of a page that we wrote only a part of.

| On a busy machine, whose disk answers in about 0.15 ms | Before | After |
|---|---|---|
| To read a cold record and compute for 100 µs, on four cores (`BenchmarkWorkOnColdRecords`; the floor is 25 µs) | 74, 69, 62 µs | 66, 55, 53 µs |
| To write 13 KB over blocks that are not cached, in a loop of bare calls | 163, 148, 140 µs | 10, 10, 8 µs |
| Half of `small-storm` with a node killed, where all is cached: p99 | 248, 161 ms | 197, 172 ms |

A slower disk should gain more. **Neither change has been timed in a storm whose records outgrow the memory.**

## Longer waits

Each of those nine-node runs changed its pace every two seconds. The figures are the medians of each of the three runs with the slower monitor. The ack is the server's mean.

| Beat; syncs | µs an edit | Entries | Writes to peers | Ack |
|---|---|---|---|---|
| **20 ms; 5 ms, as they are** | 693, 632, 647 | 0.18 | 0.65 | 22 ms |
| 20 ms; 10 ms | 658, 601, 593 | 0.18 | 0.63 | 25 ms |
| 40 ms; 5 ms | 609, 624, 589 | 0.13 | 0.56 | 31 ms |
| 40 ms; 10 ms | 612, 583, 586 | 0.13 | 0.52 | 36 ms |

A millisecond of ack buys about 1% of the CPU, as it did for [beats themselves](beats.md#do-they-pay). We did not buy more. In a storm, backlogs set the pace of syncs and packets, so the saving would come when cores are to spare.
The trial changed only those constants, and was not kept.

## What lost

| | Result |
|---|---|
| Growing the log's files in steps of zeros, so that a sync stores no new length | A bare sync took 189 µs of CPU in place of 338, but an edit took 803 in place of 818, which is noise, and commits were no quicker. It doubles what the log writes. The trial is the commit "Try growing the log's files in steps of zeros" |
| Reading idle devices' sockets only at a beat | Not built. To see the most that it could give, we had the generator send just before each beat. That gained nothing, but the generator was 160 ms late. By counts of switches we reckon 5% |
| Hiding calls on peers' sockets from the scheduler | Not built: telling it costs 2.6 µs an edit on the real nodes |
| Fewer writes to followers on a cluster with cores to spare | Not built. Those nine nodes deliver in 0.16 s, and the real ones spent 84 µs an edit on it. At the national fleet's density the wait of 1 s already sets the rate, so that fleet would gain nothing |
| Checking a returning device's cursor without a round of Raft | Not built. In the real storm's dumps, 14 pushes stood at that check and 262 were being decided, which makes it about 2 ms of a return. It guards against a silent loss |

## What stands in the way

**At the national fleet's density, on nine nodes, a live edit took about 455 µs before these changes, against a target of 280.** [The slice](fifth-speed-results.md) still takes 414 to 465, since a node of one core already had a slow monitor.
These are the real nodes' 719 µs, at a third of that load for each core:

| µs | | Why it stays |
|---|---|---|
| 156 | The log, Raft and peers | A node exchanges about 17 packets a beat, which is what its 13 replicas need. Fewer would take longer waits, or shards that share all three nodes, so that a failure falls on only two others |
| 128 | Devices' sockets | Over half is the system call for each packet |
| 122 | Deciding, and reading records | Flat. About a sixth of it is first readings, which end |
| 110 | The gateway, routing and the feed | No line has 3 µs. An edit makes about 210 allocations, and no function makes ten |
| 93 | The scheduler | Go wakes a second thread for each event that finds the node idle. That falls as the node fills |
| 53 | Applying, on three replicas | Each looks its space up in four maps that have left the processor's caches |
| 57 | The collector, handshakes and all else | |
