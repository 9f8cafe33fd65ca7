# A node's fixed costs

## The problem

On [a slice of the national fleet](../lab/bench/slice.sh) a live edit cost 943 µs on all replicas, and should cost 280. About 430 of that had nothing to do with deciding it:
writes to devices, Raft's syncs and packets, the collector, the rules, and applying. Most of those cost the same whatever they carry, so the cure is to do them less often when a node is busy, and as promptly as ever when it is not.

All figures here are from a busy virtual machine, whose other work took up to a quarter of a core away from a run. Most are single runs. Trust the stages of a profile, and runs that were made side by side, more than totals.

## Together

This is the slice, with [a leader that reads one record at a time](cold-records.md) in both columns. The figures are µs an edit, on all replicas.

| Stage | Live: before; after | Storm: before; after |
|---|---|---|
| Fan-out | 141; 43 | 15.1; 3.6 |
| Other writes and reads of sockets | 56; 54 | 13.3; 10.4 |
| The log, Raft and peers | 115; 42 | 11.9; 6.8 |
| The collector | 36; 21 | 20.3; 6.8 |
| Applying | 45; 31 | 5.9; 3.3 |
| Joining huge pages, which ends when the heap stops growing | 0; 22 | 0; 1.5 |
| **The whole process** | **727; 514** | **143; 114** |
| The outage's p99 | | 18 s; 12 s |
| Median ack; median delivery, over both phases | | 218; 307 ms, and then 124; 819 ms |

A quiet cluster is as quick as it was. With 900 devices and 150 edits a second on three nodes, acks took 2.9 ms at the median and 20 at p99 before, and 3.8 and 20 after. Delivery went from 6.0 and 26 ms to 4.3 and 21.

## Fan-out

An edit reaches about 15 devices, and a write to a socket takes 14 to 17 µs, nearly all of it in the kernel. So only fewer writes help, and that means staler screens.
Three rules made changes wait, for up to 350 ms, beside a limit on the rate that was seldom reached. Now there is only the limit: 2,500 writes a second for each core, and a wait of at most 1 s. In a storm or under pressure it is half of that and 2 s.

| One node of one core, with 4,167 devices and 900 edits a second | Fan-out, µs an edit | Delivery: median; p99 | Median ack |
|---|---|---|---|
| Before | 129 | 139; 240 ms | 71 ms |
| After | 47 to 50 | 557 to 573 ms; 1.2 s | 71 ms |

**This is the one real loss.** On the fleet's ordinary day a colleague's change arrives about 0.4 s later, though the node has CPU to spare. We chose it because the cores are sized for the storm, in which that day's traffic goes on. An operator who would rather spend them raises `--fan-out`.

A device to which nothing has been written for 3 s goes ahead of the others. Waiting would save it no write, and so one busy space does not make every quiet one stale.
We did not make that the only rule, by writing at once and then holding the device for a second. For changes that come at random, the same number of writes then gives a slightly longer mean delay (reasoned: 0.69 s against 0.66).

All the messages of one flush now share one system call. A connection cuts its data into messages of 1 KiB until it has measured the link, and TLS cuts large ones again, and each piece was a call.
The pieces are joined below TLS, so a link that drops still loses only the last of them. The Pongs for messages that arrived together share a write too. Neither was timed by itself.

## Raft's syncs

A sync costs about 200 µs, and each pass of the loop costs a packet to every peer. Their intervals now lengthen with the rate of small changes, between 1,000 and 2,500 a second for each core: passes from 2 to 5 ms, and syncs from 5 to 20 ms on one core.
With four cores or more, syncs at 5 ms are cheap enough already. We did not use the node's CPU as the signal, since one writer who waits for each commit would then be slowed by other people's backlogs.

| Three nodes, 2,700 edits a second, and little fan-out | The log, Raft and peers, µs an edit | Ack: median; p99 |
|---|---|---|
| Before | 108 | 19; 92 ms |
| After | 57 | 26; 87 ms |

A large command cuts its own wait short. It used to shorten the wait *after* it, and by reading, that change of interval could hold the next sync for 24 ms.

## Applying

A shard put each row into its space's B-tree, whose keys had left the processor's caches since the space's last edit. It now appends the row, and sorts when somebody scans or the shard writes back.
In the run above, applying fell from 40 µs to 21. Larger batches are a part of that.

Pebble also takes its write buffers out of its cache, which left `--cache-bytes` of 64 MiB with nothing. The cache is now larger by the most that those can take, and holds back whatever they are not using.
Adding a constant would have been simpler, but a small cache would then have been up to 200 MB too large.

## The collector

[An earlier node](bugs/large-edits-slow-other-groups.md) let its heap grow fivefold at once, and one writer's large edits then made other groups wait while the kernel cleared the memory. We took the fault to be the *speed* of growth, and not the size.
A node now reckons what room would keep collecting to 1% of its cores, and moves towards that by 32 MiB a second for each core. It takes at most 512 MiB more for each core, and none beyond two thirds of its memory limit.
That limit is now set from the container's, where it used to need `GOMEMLIMIT`. The slice's nodes peaked at 2.5 GB, against 2.0.

Huge pages were the other half of that fault, since each first touch cleared 2 MiB. A busy node now has the kernel join pages that are *already* in use (`MADV_COLLAPSE`), in the background, and only where all 512 are resident. No edit waits for one, and the process takes no more memory.

| Two nodes side by side, with heaps of 600 MB, and then with their cores exchanged | µs a live edit |
|---|---|
| Small pages | 510, 564 |
| Joined, with the joining included | 479, 530 |

Joining takes up to a sixteenth of a core while the heap grows. In one storm of the slice that was 4% of all CPU, so a node that uses over 70% of its cores now gives it a hundredth. It needs Linux 6.1.

**The extra room has not been shown to gain anything in all.** Side by side with `GOGC=100` in one node's storm, the collector took 2.8 and 2.9 µs an edit against 5.2 and 4.6, but the process used 18.2 and 17.7 CPU seconds against 18.1 and 17.0.
Over a storm of 90 s it was 5.0 against 7.2 µs, and 82.4 s against 81.4. New memory is dear on this machine, at about 1 ms a megabyte with the joining, and that ate the gain.
We kept it because that cost is paid once and the gain goes on, which no run here was long enough to show. Most of the collector's fall in the first table must have other causes, such as less overload.

**A long run has since shown no gain in CPU either, but a shorter tail.** Two nodes of one core ran side by side, through a storm of 110 s at 70% of the slice's rate. That was one run, and the extra room stays for the sake of its last column.

| | Collections | CPU seconds | GB at most | The outage's p50; p98; p99, ms |
|---|---|---|---|---|
| `GOGC=100` | 21 | 73.6 | 1.6 | 376; 905; 943 |
| With extra room | 9 | 72.6 | 2.1 | 381; 696; 790 |

`make bench-contain` held in all twenty cases, on three cores. The worst p99 was 183 ms, in `moves`. In `bytes` it was 69 ms, and a node grew to 1.9 GB. With `GOMEMLIMIT` at 1,000 MiB, it grew to 1,007.
In the sweep of overload, no node passed 1.7 GB. Four of its six loads were run, and passed: 2, 4, and 2 and 8 with a kill. In the last, the slowest window had 1,782 verdicts a second, against a limit of 1,713.

Once a push's runs for many spaces shared their commits, `spaces` broke P17, with a p99 of up to 1.5 s. One token began 70,000 to 120,000 spaces in 15 s, where commits had held it to 6,000, and a node grew to 1.5 GB.
A run's price covered its CPU, but not that every replica keeps each space. With 2 ms more for a space's first edit, the token began 15,360, and the p99 was 38 and 69 ms, at 290 MB. [The price is now higher still](one-entry.md).

## Rules

To judge an update, the judge read the record, copied and pruned its cells, and translated the rule's fields before and after, to learn whether the rule applied. But that matters only if the rule's test fails.
So one update of a record with no parent now takes [quick steps](../model/rules/quick.go), which test every rule that *may* apply, and can only allow. An input comes from the update's own cells if they decide it, or from a summary that the leader keeps for each record.
`TestTheQuickStepsGiveTheVerdictsOfTheFullOnes` plays random rules on random histories, and agreed on 300 of them.
A second reading removed eleven of their conditions, one at a time, and that test noticed eight. It now settles conflicts too, and agreed on 300 histories again. The guard for a result that deletes has a test of its own, since no history gave one.
No test yet needs the conditions that send settled conflicts and formulas to the record.

| One node in a storm, µs an edit | Rules, without reading the record |
|---|---|
| Before | 8 to 10 |
| With the quick steps | 5 |

- **A wrong guess: that the summary should hold values** ("Judge most updates without their record"). Any write to the field then spoiled it, and an old app's `inspector` cannot even be turned into `inspectors` without a slot that no version shows. It now holds the field's few cells, and a write is appended to it.
- **Not built: expressions over encoded values.** Evaluating is an eighth of what is left. By reading, most of the rest is the rule on `checks`, whose array passes through a lens that needs the record's other cells. That will shrink only when an edit carries one item.

## What lost

| | Result | Why not |
|---|---|---|
| Profile-guided compilation, trained on the very storm that was timed | 18.7 and 17.6 CPU seconds against 19.4 and 18.4, side by side: 4% | A cold build takes 4.5 more CPU minutes, the profile goes stale as functions change, and package tests would not run the code that ships |
| Sparing the read that finds a socket empty | Not built | Go forgets an event that comes between two reads, so it needs a poller of our own, [which cost more](sockets.md#waiting) |
| Handshakes without ML-KEM | Not built: about 3 µs an edit | It would weaken every connection |

## What is left

A live edit still makes four writes to devices, and each costs about 17 µs on loopback, which charges the server for the device's half. A dropping link's handshake is 600 µs.
Without cgo, each block that Pebble reads is garbage, and the two scrubs made a third of the garbage in the slice's live phase. The checksum scrub now slows down under pressure.

## A second pass

A live edit still cost 469 µs in a profile of the slice, of which deciding was 116. Nothing else was large, and a third was in the kernel.

| µs on all replicas | | What was done |
|---|---|---|
| 76 | Writes of changes and of the verdict: 4.1 for each edit | Nothing. 55 of that is the system call, and two thirds of that is loopback's receiving side |
| 41 | Reading from devices, and answering Pings | Devices sent 0.43 Pongs for each edit, which nothing waited for. Live changes that fit in a window now get no Ping, and a near device gets two for each window in place of four |
| 40 | From the gateway to the leader's queue | No step of it takes 4 µs. Idle goroutines now keep their stacks for 30 s, and not one |
| 36 | The log, Raft and peers | Nothing |
| 31 | Applying, and handing the change to 15 devices | The change is no longer decoded for each of those |
| 29 | Handshakes and catching up, of the links that keep dropping | [Those devices are no longer moved](idle-cores.md#fewer-moves) |
| 25 | Joining huge pages | Nothing. It joins 11 MB a second, so it is still at work when the slice ends, and a node that has run for some minutes does not pay it (reasoned) |
| 18 | The collector | The checksum scrub made a quarter of all garbage, and now reads into one buffer. The replica scrub made a sixth, and rests ten times as long in a storm |
| 18 | The scheduler | |
| 10 | The two scrubs | As for the collector |

**The total did not measurably fall.** The slice gave 522 µs before and 586 after, on a machine that had become busier: the same number of fan-out writes took 49 µs and then 63. Against that yardstick it is about a tenth less.
Handshakes fell from 21 µs to 14, catching up from 7.7 to 5.3, and reading from devices from 17 to 12. Nothing else was timed by itself.

Two things lost:

- **Reading all devices' sockets together, every 10 ms,** so that a node wakes less often and finds its code warm. We switched it on and off each second of one run. It saved 3% of the CPU, for 5 ms more on every ack. It was only a patch of a few lines, and was not committed.
- **Fewer Pings in a connection's first window.** On a link of 600 ms the window then grew more slowly, which a test of progress caught. The trial is the commit "Ask near devices for fewer Pongs, and keep idle deciders for longer".

**What stands in the way of 280 µs** is that the rest is flat. Outside the kernel no function has 2% of the time, and the largest are the first touches of a space, a connection or a map that has left the processor's caches since its last edit.

## A third pass, from real machines

Nine real nodes of 7 cores each took about 2,200 live edits a second. Their profiles gave 576 µs for each edit offered, and the kernel counted about a quarter more, which Go's profiler does not see. The tunnels took another 300 µs.

| µs on all replicas | | What was done |
|---|---|---|
| 170 | Deciding, reading records and keeping deputies warm | Not in this pass |
| 74 | From the gateway to the leader and back | 14 of that looked a connection's first push up, in case it had been sent before. A live push on a connection over 5 s old now skips that. Its leader may then read the receipt from the disk, so the gain is less, and was not timed |
| 64 | Writes of changes and verdicts | In a storm the pacer's rate now falls to a quarter, and not to half. For these nodes that is 4,400 writes a second in place of 8,750, which is about what the wait of 2 s needs. With the target's 4,200 devices a core, that wait already sets the rate. Reasoned |
| 55 | The scheduler | [Beats at the gateway](beats.md#the-beat-moves-to-the-gateway) |
| 51 | The log, Raft and peers | The same |
| 39 | Reading from devices | Nothing |
| 31 | Handshakes and catching up | Nothing |
| 27 | Applying, and handing the change to devices | Nothing |
| 18 | The collector | Nothing |

The kernel now joins the pages of the program too, which has 65 MB of code and tables. Two nodes side by side took 483 µs and 474, and with their cores exchanged 515 and 504. That is 2%, and near the noise.

**Together,** old and new code ran side by side six times, on a busy machine: one node of one core each, with 4,200 devices, 910 live edits a second, and about 5,000 more of backlogs.
That rate was below the old beats' threshold, so the old code had none. The time to synced did not differ beyond the noise.

| | µs an edit, of which a seventh were live | Median ack, ms | Median delivery, ms |
|---|---|---|---|
| Before | 139, 127, 140, 149, 145, 134 | 17 to 27 | 590 to 619 |
| After | 122, 119, 128, 121, 122, 122 | 28 to 36 | 565 to 684 |

One run of the slice had no violation, and a live edit took 658 µs, where older code had taken 706 and 721 that hour. Its storm began with three shards on one node and one on another, and had a p99 of 36 s, so it says nothing of these changes.

**The floor of system calls** on a busy node of two cores is about 5.2 for an edit: one read, 2.6 writes to devices at the pacer's rate, 0.9 on links between nodes, 0.3 for the log and 0.5 to read records. We counted 17.
Nine of those only put threads to sleep or wake them, and a third of the nine are Go's monitor thread. It polls every 20 µs for a while after each blocking call, and took 6% of a lightly loaded node. We thought that a program could not slow it without privileges, but [it can](wake-ups.md).

| What lost | Result |
|---|---|
| Prefetching the TLS connection and its keys ahead of the pacer's writes | 0.4% of the CPU, for reaching into the library's private fields |
| Giving a push to the decider that finished last, whose stack is warm | Nothing. Both are in the commit "Try prefetching the memory of TLS, and reusing the warmest decider" |
| Reading idle devices' sockets only at a beat | Not built. Go's poller still wakes for every packet unless the socket is taken from it, so we reckon 2 to 5%, and nothing on a node whose cores are busy |
| One or two syncs for each beat, in place of three or four | Not built: about 10 µs, for a slower ack. In a storm, backlogs set the pace of syncs |

**So 280 µs is not within reach of this design on these machines.** Outside deciding, no part that is left has more than a ninth, and each is a first touch of cold memory or a packet that somebody needs.

## 2,000 followers

**The target of 10 s for `hot-followers.yaml` is not shown to be met.** Every follower is sent all 400,000 edits, which is 18 GB in all. With three cores for the nodes and five for the generator, the p99 was 30 s, and the generator was 33 s late.
Its checks of replicas were cut short. The nodes used 118 CPU seconds and the generator 136, so the run needs a dozen cores or more. Writes to sockets were 27% of the nodes' time, and copying another 10%.
No one goroutine came near a full core: deciding and publishing each took a sixth of one. Half the followers, returning over 25 s, had a p99 of 7.4 s and no violation, on three cores in all.

A change that goes in parts is named by its SHA-256, which was computed again for each follower. A gateway now remembers those names. Cutting 32 KB into messages for a crew of 200 takes 0.8 ms in place of 5.8 (`BenchmarkALargeChangeToACrew`).
Hashing was 0.6% of the CPU in a storm on real machines. This scenario has not been run again.
