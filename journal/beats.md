# Beats: thin batches on many nodes

## The problem

On 48 real nodes, a live edit cost 664 µs, against a target of 280. A node led five or six shards and gave 2,900 verdicts a second, in about 680 entries.
So an entry had four edits, and each cost two appends, two acknowledgements and a share of three syncs. Peer links took 46 µs, the scheduler 28, the log 25 and Raft 14.
[Shared entries](one-entry.md) gather only while two others are in flight, which at 500 edits a second for a shard is not long.

## What we built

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

## What stands in the way

**Syncs hardly fell:** the log took 2.07 s of the profiles before and 2.00 s after, where Raft's loop went from 1.33 to 0.78 and peer links from 2.24 to 1.64. By reading, a beat's entries arrive over some milliseconds, and each
hurried one needs a sync too, so the log stays at its pace. To sync less, a follower would have to know which entries are patient.

Entries, packets and syncs were 113 of the 664 µs, so even perfect beats leave over 550. By line, the real profile is flat: writes to devices take 39 µs in the kernel, and reading cold records and warming deputies about 95.
All of applying's look-ups of a space together take about 7 µs, and growing stacks 8, so we left those. Reads from other nodes take 8, and were not batched.
