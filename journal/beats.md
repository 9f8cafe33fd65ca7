# Beats: thin batches on many nodes

## The problem

On 48 real nodes, a live edit cost 664 µs, against a target of 280. A node led five or six shards and gave 2,900 verdicts a second, in about 680 entries.
So an entry had four edits, and each cost two appends, two acknowledgements and a share of three syncs. Peer links took 46 µs, the scheduler 28, the log 25 and Raft 14.
[Shared entries](one-entry.md) gather only while two others are in flight, which at 500 edits a second for a shard is not long.

## What we built

- **On a crowded node, patient edits wait for the next multiple of 30 ms by the wall clock.** All shards of all nodes then propose together, with no message to arrange it. No promise depends on the clocks.
- **The gateway says which edits are patient:** a small push of one run, with none ahead of it, from a device that has not sent four in a row within 250 ms of their last verdicts.
  Backlogs, a connection's first push and HTTP writes never are. A device that begins to wait for each commit is slowed four times at most. Any hurried work takes the gathered entry along.
- **An edit that has missed its beat waits only for the next half beat.** A whole one would add up to 60 ms for about 3% of edits. That choice was reasoned, and it costs entries.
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

**A wrong guess: that two prompt pushes in a row would be rare.** We reckoned from a device's mean rate, and expected 1.5%. But people edit in visits, with short pauses.
A count at the leaders found 11% of rounds hurried, and each took an entry of its own. So a device now needs four, within 250 ms and not 400.

## What stands in the way

Entries, packets and syncs were 113 of the 664 µs, so even perfect beats leave over 550. By line, the real profile is flat: writes to devices take 39 µs in the kernel, and reading cold records and warming deputies about 95.
All of applying's look-ups of a space together take about 7 µs, and growing stacks 8, so we left those. Reads from other nodes take 8, and were not batched.
