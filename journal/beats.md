# Beats: thin batches on many nodes

**Decision.** A busy gateway holds its live edits until the next multiple of 20 ms, and starts them together. The first design held them at the leader, after they were decided. [The second](#the-beat-moves-to-the-gateway) replaced it.

**They stay because [three paired runs](#do-they-pay) showed that they save a tenth of a live edit's CPU,** for 8 ms more on its verdict.

## The problem

On 48 real nodes, a live edit cost 664 µs, against a target of 280. A node led five or six shards and gave 2,900 verdicts a second, in about 680 entries.
So an entry had four edits, and each cost two appends, two acknowledgements and a share of three syncs. Peer links took 46 µs, the scheduler 28, the log 25 and Raft 14.
[Shared entries](one-entry.md) gather only while two others are in flight, which at 500 edits a second for a shard is not long.

## What we built first

- **On a crowded node, patient edits wait for the next multiple of 30 ms by the wall clock.** All shards of all nodes then propose together, with no message to arrange it. No promise depends on the clocks.
- **The gateway says which edits are patient:** a small push of one run, with none ahead of it, from a device that has not sent four in a row within 250 ms of their last verdicts.
  Backlogs, a connection's first push and HTTP writes never are. A device that begins to wait for each commit is slowed four times at most. Any hurried work takes the gathered entry along.
- **An edit that has missed its beat waits only for the next half beat.** A whole one would add up to 60 ms for about 3% of edits.
- **The feed and notices of commits wait 100 ms for company on a crowded node,** and not 20, so that they can ride with heartbeats. This was not measured apart from the beats.
- **A replica remembers the keys of its loose entries,** so that a seal need not scan the store. That scan was 8.8 µs an edit on the real nodes. The gain was not measured by itself.

## Measurements

**None of this has run on real machines.** These are single runs of `steady.yaml` with small spaces, on a machine whose load was several times its cores. The counts are exact, but they also fall when a node is starved.
The CPU is mostly noise.

| For each edit | Entries | Writes to peers | Reads by system call | µs | Median ack |
|---|---|---|---|---|---|
| 12 nodes, 24 shards, 6,000 edits a second: before | 0.31 | 1.29 | 2.46 | 543 | 46 ms |
| Beats without half beats, and hurried after two prompt pushes | 0.21 | 1.01 | 1.85 | 471 | 66 ms |
| 6 nodes, 6 shards, 3,000 edits a second, side by side: before | 0.27 | 0.99 | 2.14 | 656 | 24 ms |
| With half beats, and hurried after two | 0.22 | 0.86 | 1.94 | 658 | 28 ms |
| The same again, side by side: before | 0.25 | 1.08 | 2.23 | 690 | 30 ms |
| Hurried after four | 0.17 | 0.92 | 1.95 | 682 | 38 ms |
| The same on a calmer machine, side by side: before | 0.27 | 0.95 | 2.08 | 657 | 24 ms |
| **Hurried after four, which is what we kept** | 0.13 | 0.61 | 1.44 | 622 | 27 ms |
| And no half beats | 0.13 | 0.58 | 1.36 | 610 | 28 ms |

In the last three rows the ack's p99 was 65, 98 and 135 ms. So half beats cost little, and shorten the tail. The trial without them changed one divisor, and was not committed.

**A wrong guess: that two prompt pushes in a row would be rare.** We reckoned from a device's mean rate, and expected 1.5%. But people edit in visits, with short pauses.
A count at the leaders found 11% of rounds hurried, and each took an entry of its own. So a device now needs four, within 250 ms and not 400.

## What stood in the way

**Syncs hardly fell:** the log took 2.07 s of the profiles before and 2.00 s after, where Raft's loop went from 1.33 to 0.78 and peer links from 2.24 to 1.64. By reading, a beat's entries arrive over some milliseconds, and each
hurried one needs a sync too, so the log stays at its pace. To sync less, a follower would have to know which entries are patient.

Entries, packets and syncs were 113 of the 664 µs, so even perfect beats leave over 550. By line, the real profile is flat: writes to devices take 39 µs in the kernel, and reading cold records and warming deputies about 95.
All of applying's look-ups of a space together take about 7 µs, and growing stacks 8, so we left those. Reads from other nodes take 8, and were not batched.

## The beat moves to the gateway

The first design [gained nothing that showed](where-the-time-goes.md#with-twice-the-cores) on real machines. That comparison was unfair to it: the run with beats also had 7 cores a node in place of 4, and so wrote to devices 75% more often.
It began at 1,000 applied changes a second for each core, which those nodes barely reached. But it also had two real faults.

- **It shared only what follows deciding.** In a profile of nine real nodes with live edits alone, the scheduler took 55 of 576 µs, and entries, packets and syncs 51. Each edit still woke a thread at each step on its way to the leader.
- **An edit that waited held its space,** so the next one there missed the beat. Half beats, and hurrying a round that somebody needed, were there to mend that.

Now the wait comes first. All of a beat's edits are runnable at once, so they find the threads awake, and those for one space join one round. An entry that begins with such an edit gathers for 3 ms, and the leader knows nothing else of beats.
The gateway counts its own pushes to know when it is busy, and the threshold is less than half of what it was. The leader's design is in the commit "Let late and large rounds of patient work wait for a beat too".

These are two runs of each, in turn: three nodes of two cores, 12 shards, 6,000 devices with TLS and rules, small spaces and 3,000 edits a second. The machine's load was three times its cores, and the generator was 70 to 230 ms late at p99.
**So trust the counts and the medians. These runs say nothing of the ack's p99.**

| For each edit | µs | Switches of thread | System calls | Entries | Writes to peers | Median ack | Median delivery |
|---|---|---|---|---|---|---|---|
| No beats | 992, 1,047 | 9.3, 8.9 | 20.4, 19.7 | 0.54 | 0.62 | 19 ms | 430, 434 ms |
| At the leader, every 30 ms | 963, 882 | 7.6, 8.4 | 17.1, 18.2 | 0.15 | 0.35 | 29, 28 ms | 442 ms |
| **At the gateway, every 20 ms** | 845, 866 | 6.7, 6.7 | 16.9, 16.9 | 0.25 | 0.44 | 29 ms | 426, 428 ms |

[An earlier trial](one-entry.md#live-edits) of starting pushes together gained nothing. It had one core a node, where no other thread is ever woken. For the same reason, beats save little on a node whose cores are all busy.

## Do they pay?

Beats had shown no gain at full size, and were to be deleted unless paired runs showed one. So we deleted them, in the commit "Delete beats", and timed that against its parent, in turn, on a quiet machine of 32 cores.
Nine nodes of two cores had 32 shards, 75,000 devices and 16,250 edits a second, which is the national fleet's load for each core. Devices had no simulated links, so that the acks are the server's.

    RECORDS=60 lab/bench/live.sh bin/shapeshift --set 'fleet.links=[]' --set warmup=4s --set duration=12s

| | With beats | Without |
|---|---|---|
| CPU for an edit, on all replicas | 468, 453, 448 µs | 507, 508, 491 µs |
| Ack: median | 36, 34, 34 ms | 26, 26, 27 ms |
| Ack: p99 | 164, 76, 114 ms | 62, 67, 99 ms |
| Delivery: median | 532, 512, 512 ms | 518, 518, 520 ms |

The ranges of CPU do not meet. The saving is 9%, or 6 of the national fleet's 144 cores. The app shows an edit at once, so nobody waits for its ack, and other devices get it no later. So we brought beats back.
Five runs had no violation. In the last with beats, a mistake in the script stopped one generator during its checks, after it had been timed.

## Sightings were thin batches too

A node sent its sightings of devices to each home four times a second. With 48 nodes and 256 homes that is 49,000 chances a second, for what we reckon is 14,000 sightings in the storm. So nearly each had a call, a transaction and an entry, beside about 32,000 entries for all the live edits.
On nine real nodes with 64 homes, each had 17 to 55 such calls under way at the moments that we looked. Three nodes with six homes cannot show that. A node now sends 64 batches a second, after a burst, which is 3,000 for that cluster. A sighting then waits for up to 4 s, and a node that is killed loses that much. This is reasoned, and has not been timed.
