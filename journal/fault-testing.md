# Fault testing

> **Partly replaced** in the second core. The faults stand, but histories are now judged in another way: see [the fault suite's judge](judging-the-fault-suite.md).

**Decision.** Take the server's own log as a claimed order of the edits, and verify that claim against everything that clients recorded. Inject faults into real
processes, through the interfaces that production uses. [Testing](../lab/testing.md) says how to run the suite.

This entry covers the suite up to `6e4d8ea`. That was before [the replication core](core.md) replaced Dragonboat, so some of the code that it names is gone. Unless it says otherwise, figures are from one shared
32-core machine, whose load average was between 20 and 85 from other work.

## How to check millions of edits

The options were reasoned about. Only the last was built.

1. **Give everything to Porcupine.** It searches for an order. An offline backlog is a thousand operations
   that are all in progress for many seconds, and its state would be a whole space.
2. **Make every value unique, and infer the order from reads.** It proves nothing about writes that were
   overwritten before anybody read them, and a lens such as an enum destroys the uniqueness.
3. **Take the server's own log as a claimed order, and verify it.** That is linear, and trusts nothing: the
   log must hold exactly what clients made, fit the times that they saw, and explain every read.

With each read pinned to a position, Porcupine's model is one integer. It turned out that two passes over the
log decide the same question: a position must not be seen absent after it was seen present. So Porcupine
judges, and the two passes name the events to print. The same bounds give P5 across shards, which no single log shows.

Logs are trimmed, so a *log recorder* copies them during the run, and no writer may get more than 1,000 edits
ahead of it. That is also the largest backlog in one space that the suite builds; `fleet run` builds larger ones.

The reference translator was written from the design, the vectors and then the spec, without reading the real
fold. The two agreed on 20,000 random edits over a forked catalog the first time that they were compared.

Two mistakes in the checker's first form:

- A device's read named a range of cursors, from before and after the read. When a backlog landed in between,
  the checker tried thousands of positions, each under hundreds of pending edits, and one run took over three
  minutes to check. A device now reads again until its cursor stands still, which is also stricter.
- It took a record's id for its identity when it asked a history for conflicts, and so raised a false P12 where
  two collections shared an id. The load fleet's workload found that.

## How faults go in

- **Power loss.** Holding unsynced writes in memory would make every kill a power loss, and a real kill is a
  different fault. So writes go through, the rig notes how much of each file and directory is synced, and on
  command it cuts the rest off and dies. The real fsync is replaced by a 1 ms wait, since the machine stays up.
- **Links.** A proxy between nodes cannot tell who is calling. The node's own dialer can, and a cut holds bytes
  rather than closing, so old messages arrive late after it heals.
- **Clocks.** A clock passed in through configuration would test only the three places that we knew read one.
  `faultnode` is built with one line added to `time.Now`, so libraries see the jump too. That rebuilds
  nearly everything, so the short run in `make test` has no clock jumps.
- **Devices** die inside their storage's commit, just before or just after it lands.

## Bugs found

**1. One flipped bit forked a shard's log, and lost acknowledged edits** (seed 12, in the first five full
runs). After bits were flipped on one node, it served a log that differed from position 22,828 or before, with
the catalog a revision behind; the checker counted 265 violations of P1. Pebble takes a MANIFEST record that
fails its checksum for a torn write. It opens the store as it was before that record, and still replays the
newest write-ahead log, which leaves a silent hole. The replica's applied index was current, so neither Raft
nor the fence could know. The run's own MANIFEST was gone by the time we looked, so the cause is inferred from the
symptoms, and from a test that makes the same hole in plain Pebble.

Looking harder at the bad record cannot work, since a damaged length looks just like a torn tail. So
[`internal/replication/integrity`](../internal/replication/integrity) records each synced length and checksum in the name of an empty
file, and both stores check it when they open. It costs one directory sync for each flush or compaction. Its test
flips a bit in every byte, and cuts the file at every length. Later runs show it at work in their logs.

**2. A device's view went back** (seed 2, and four of the next five). With storage full, the Go client showed a
change that it could not save, meaning to save it later. Killed before then, it came back without it. The
client now takes such a frame back.

**3. A shard never recovered** (seeds 109 and 125, of about 35). After the worst-case old disk, the leader's
state held entry 2,971 while its stored commit index was 2,970, and both followers needed a snapshot. Dragonboat
sends none until the commit index reaches the state's, and that needed a follower. A replica that starts now
raises its commit index to its state's; that fix was made independently, while these runs were going. The kept disks of
seed 109 stay stuck under the old binary, and those of both seeds recover under the new.

**4. A rejected edit came back** (seed 1139, P2 and P6). A Go device got a rejection while its storage was full. It took the
edit out of its view and told the app, though the commit had failed, and was killed 0.3 s later. Storage still held the
edit as pending, so it showed again for 19 s, until the verdict came a second time. We had made feeds take back a frame
that cannot be saved, and left verdicts standing because they "would only come again". Now an outcome is taken back too.
The TypeScript SDK, by reading, cannot do this: it shows only what storage has committed.

**5. A flipped bit in Pebble's OPTIONS file stopped a node for good** (seed 122). That file has no checksum. The newline after
`wal_dir=` had become part of its value, and Pebble refused a sound store with an error that we did not count as corruption. The file is written anew at each open, so it is now removed first.
`TestDamageToTheOptionsFileIsHarmless` flips each of its bytes.

**6. A flipped bit among the Raft log's trimmed entries stopped a node 36 s later** (seed 185). Three starts had passed over that block, since they read only the entries still needed. We infer that a scan for a new member then strayed into it. No answer was wrong, but
the node could have been the second one out, at a moment that nobody chose. A start now checks every block. Opening a log of 800 MB took 2.2 and 1.0 s, against 1.6 and 0.85 before.
Our first test passed without the fix, because its log was broken in another way. Our first fix was Pebble's
`CheckLevels`, which checks much else. A false alarm there would discard a sound log, so we check only checksums.

**7. A replica with damaged data was wiped with its good log, and acknowledged edits were lost** (seed 13). [The fence](fence.md#damaged-state-took-a-good-log-with-it) has the story.

**8. A flipped bit in a table that four shards shared stopped the node at every start** (seed 83). To cut a shard out of a table,
Pebble must open it, and the damage was in the block that it opens first. Our first fix marked the store, so that the next start refilled it. That still needed a restart, and the kept cluster needed a second one when 30 s was not enough. Now [shards share no tables](latent-damage.md).

Bugs 6 to 8 all began with a flipped bit that nothing read at once. Tables had just been [made smaller](sweeps.md), which may be why. We went looking for more of the kind, and [found five](latent-damage.md).

Three smaller failures came from seeds 1008, 1033 and 1048. After a failed fsync a node hung while closing, so a close that takes 15 s now ends the process. The test rig recorded one edit twice, because it took verdicts to arrive in order.
And an operator's command gave up when its connection broke in mid-answer, and now retries.

Seeds 122 and 83 also reported 232 and 1,869 violations, which were false. A run that has failed does not wait for its devices, so their last
pushes were decided after the logs had been copied. We started the kept clusters, and found all of those edits (214 and 1,852) just past the end of the copy, with the
verdicts that the devices had been given. In seed 122, sixteen reads and two conflicts had seen past it too. We left the rig so, since this can only add to a run that has already failed.

## Planted bugs

Five of the seven were caught as intended at the first try. The other two failed their runs, but not with
the violation that shows the loss:

- With `ack-before-fsync` the log became shorter than the log recorder's cursor, and the log recorder gave up. It now
  copies the log again, and the checker sees one position hold two edits.
- With `no-fence` on four nodes, the node with the old disk panicked at another shard's heartbeat before
  it could lose anything. Planted bugs now run on three nodes. That also showed that the suite restarted
  a node with an old or empty disk if it crashed; it now fails the run.

Later, two more runs failed too early to show their promise. A stale or emptied shard answered that
a version was unpublished, and the suite stopped on that wrong answer. It still fails the run, but readers
and the log recorder now carry on, so that the history is whole.

## Every long run

Each run has 25 faults on nodes. In early runs about a fifth of the edits were rejections, which are checked like any other verdict.

| Commit | Runs | Failed | Faults on nodes; on devices | Edits; reads | |
|---|---|---|---|---|---|
| With bugs 1 to 3 fixed | 135 | 0 | 3,375; 16,400 | 34,344,127; 910,063 | From seed 100, eight at a time, with `GOGC=200`, on 12.4 cores. Stopped after 26 minutes. The goal of 200 runs, 5,000 faults and 50 million edits would have taken 39 |
| `d5df16c` | 225 | **4** | | | Seeds 1000 to 1224, on 15 machines of 4 cores. Seeds 1008, 1033, 1048 and 1139 failed |
| `f6fe40d` | 225 | 0 | 5,625; 27,858 | 61,692,953; 1,463,090 | The same seeds. A seed does not fix the timing, so each fix has a test of its own |
| `d394a1c` | 200 | 0 | | | From here on, seeds 1 to 200 on one machine, 12 to 25 at a time |
| `ffa042b` | 61 | 0 | | | Stopped, since the code had changed |
| `65b009d` | 200 | **1** | | | Bug 5 |
| `1d6268c` | 200 | 0 | 5,000; 23,608 | 52,623,488; 1,254,427 | The longest stall was 4.5 s for one lost node, 1.7 s for a killed leader, and 5.5 s for a slow disk |
| `f7ea5f5` | 200 | **1** | | | Bug 6 |
| `8d3d718` | 200 | **1** | | | Bug 7, which **lost acknowledged edits** |
| `734110b` | 47 | 0 | | | Stopped, since the code had changed |
| `dd7b53f` | 131 | **1** | | | Bug 8. Stopped, to fix it |
| `7678c0c` | 200 | 0 | 5,000; 21,652 | 43,812,589; 919,853 | In two parts |
| `a299a56` | 200 | 0 | 5,000; 22,363 | 47,369,970; 968,384 | |
| `44997a2` | 97 | 0 | | | Stopped, since the code had changed |
| `e3ac03c` | 99 | 0 | | | The same |
| `6e4d8ea` | 200 | 0 | 5,000; 22,591 | 45,412,757; 885,221 | One slow disk stalled a shard for 5.2 s, while the machine also ran the audit |

## How long shards stalled

A *stall* is the longest that a writer went without an acknowledgement. It includes the time for which the fault is held: up to 3 s for most, 9 s for `kill-until-rebuilt`, and about 5 s
for `old-disk-worst-case`. Losing one node should stall a shard for 5 s at most. The first four columns are of the first long run, and the other five of `f6fe40d`.

| Fault | Times | Median stall | Longest | Longest after repair | Times with one node out | Longest | Times with more out | Longest | Longest after repair |
|---|---|---|---|---|---|---|---|---|---|
| clock-jump | 143 | 0.1 s | 0.5 s | 0.4 s |  |  | 248 | 2.2 s | 1.9 s |
| empty-disk | 147 | 1.4 s | 2.4 s | 2.1 s | 248 | 2.5 s |  |  | 2.1 s |
| failed-fsync | 148 | 1.4 s | 2.0 s | 1.8 s | 241 | 2.1 s |  |  | 2.1 s |
| flipped-bits | 141 | 1.4 s | 3.3 s | 3.2 s | 244 | 3.2 s |  |  | 3.3 s |
| full-disk | 140 | 1.5 s | 2.7 s | 1.6 s | 249 | 3.4 s |  |  | 2.0 s |
| kill-all | 146 | 2.4 s | 5.3 s | 2.2 s |  |  | 248 | 5.3 s | 2.5 s |
| kill-leader | 143 | 1.4 s | 5.5 s | 2.7 s | 235 | 4.8 s | 15 | 4.5 s | 2.3 s |
| kill-minority | 148 | 1.5 s | 4.5 s | 1.8 s | 167 | 2.7 s | 78 | 5.0 s | 3.2 s |
| kill-until-rebuilt | 145 | 1.5 s | 9.9 s | 1.5 s | 231 | 1.9 s | 12 | 9.8 s | 1.7 s |
| old-disk | 151 | 1.4 s | 2.0 s | 2.1 s | 242 | 2.6 s |  |  | 2.8 s |
| old-disk-worst-case | 146 | 5.9 s | 8.6 s | 3.9 s |  |  | 248 | 10.6 s | 3.6 s |
| partition-leader | 148 | 1.3 s | 3.8 s | 1.3 s | 221 | 3.5 s | 27 | 3.4 s | 2.0 s |
| partition-minority | 144 | 1.3 s | 4.0 s | 1.7 s | 153 | 3.3 s | 92 | 4.5 s | 1.8 s |
| partition-one-link | 147 | 1.1 s | 1.3 s | 0.6 s | 225 | 3.0 s | 21 | 1.2 s | 2.1 s |
| partition-one-way | 151 | 1.4 s | 4.6 s | 1.8 s | 204 | 4.5 s | 39 | 4.5 s | 1.9 s |
| pause-leader | 151 | 1.3 s | 3.0 s | 1.7 s | 209 | 2.7 s | 32 | 5.0 s | 2.0 s |
| pause-majority | 149 | 1.6 s | 4.6 s | 2.1 s |  |  | 231 | 4.7 s | 2.8 s |
| power-loss-all | 150 | 3.1 s | 5.7 s | 2.3 s |  |  | 238 | 5.6 s | 2.2 s |
| power-loss-leader | 146 | 1.6 s | 3.4 s | 1.0 s | 234 | 2.2 s | 6 | 2.1 s | 1.8 s |
| replace-node | 147 | 1.3 s | 2.0 s | 0.5 s |  |  | 251 | 2.2 s | 1.6 s |
| rolling-restart | 150 | 0.2 s | 2.6 s | 0.7 s |  |  | 242 | 2.9 s | 1.4 s |
| slow-disk | 148 | 1.5 s | 4.9 s | 3.1 s | 218 | 5.9 s | 26 | 4.8 s | 3.2 s |
| slow-links | 146 | 0.7 s | 2.4 s | 0.5 s |  |  | 250 | 3.1 s | 2.2 s |

At `f6fe40d`, losing one node stalled a shard for 4.8 s at most, which leaves little slack. One slow disk stalled a shard for 5.9 s.

## The long stalls had two nodes out

In the first run, `kill-leader` reached 5.5 s and `kill-until-rebuilt` 9.9 s. That run kept no logs, so we made the stalls again: five runs of 20 kills, seeds 100 to 104. Three of 25 `kill-until-rebuilt` stalled for 7.5
to 9.2 s. In each, the kill came 100 ms after the previous victim had been started, and a node takes 100 to 200 ms to begin its start-up check, [the fence](fence.md). From seed 102:

    41.902  node-0 is started
    42.002  the next fault begins
    42.108  node-0 asks the other voters of shard 0
    42.136  node-3 is dead. node-0 waits for "node-3 to answer, or be removed"
    50.559  node-3 is started
    50.683  node-0 is past its fence

That is the fence's [known price](fence.md#what-it-costs), and the stall lasts as long as the second node is down. The one `kill-leader` that we traced, of 3.4 s, was the same.
We left the suite's timing alone, and made its report split each kind of fault by the number of nodes that were out. From seeds 100 to 107:

| Fault | Nodes | Times | Median stall | Longest stall |
|---|---|---|---|---|
| kill-leader | 1 | 39 | 0.2 s | 1.3 s |
| kill-leader | 2 | 1 | 1.2 s | 1.2 s |
| kill-until-rebuilt | 1 | 35 | 0.2 s | 2.0 s |
| kill-until-rebuilt | 2 | 5 | 8.8 s | 9.5 s |

The medians fell from 1.4 s because followers now hold an election at once when a majority find the leader's port refusing
connections. Even so, nine of 80 kills of a healthy cluster's leader stalled for about a second. A follower checks every 2 s that it keeps up, and when that check fell due first, it waited a
second for the dead leader. It now looks for a dead leader first, and two of 80 stalled. We did not trace those two.

The worst single fault is a leader that is cut off in one direction: 4.6 s in the long run, and 3.5 s in five later runs. By reasoning, a leader that cannot hear goes on sending heartbeats for up to 2 s, and only then does the election
timeout begin.

## Final reads that began too early

With `--moves`, seed 5 failed P1, P12 and P16. A device with a long backlog was put back to a backup just as the load ended. Its node went on deciding what it had already sent, for another 38 s, which is about as long as the other devices' backlogs took.
The suite had waited only for the devices' queues, so its final reads raced those edits.

To tell whether anything had been lost, we started the run's own disks again, read the rest of each log, and checked the same history with that ending. The logs had 49 more entries, all from edits that the backup lacked.
The 32 violations of P1 and the 4 of P16 were gone. Of the 404 of P12 that remained, 403 involve such an edit, in a run whose devices had made their last report while those were still being decided. The other one is [a known failure](../docs/promises.md#known-failures).

We considered having a node drop the pushes of a connection that has ended. That would throw away edits which reached the server and now exist nowhere else (P16). Nor would it end the race, since the one push in progress may hold 8,192 edits.
So the node is unchanged, but for a gauge of its undecided pushes. The suite waits for that to be 0, within the same two minutes.

## Runs after the fixes

These shared a 32-core machine whose load average was between 100 and 240, and had about six of its cores for an hour. `make faults` and `make simulate` need about 16 hours of CPU, so **neither was run whole.** Each of their lines was run with fewer seeds, but for the test of erasures.

| Code | Runs | |
|---|---|---|
| `77e4aadc` | Seed 8454 with the four long faults, and 8402 and 8406 with moves | **8406 failed** P12: [the history left out a lost value](bugs/same-winner-hides-a-lost-value.md) |
| `7dbc93bf` | 8700 and 8701 with zones, and 8710 and 8711 with five replicas | Passed |
| `41cb9fbe` with `45c3d79e` | 8406 again and 8740 to 8745 with moves; 8702 with zones; 8712 with five replicas; 8720 to 8723 with a machine that wakes; 8730 with a zone dead for six minutes; 8750 to 8758 | **8757 failed** P12: [a delete conflicted with its own author](bugs/delete-conflicts-with-its-authors-child.md) |
| Near `3592b12c` | 8760 and 8761 with moves | Passed |
| With the fix for 8757 | 8757 again | Passed |

At `41cb9fbe` with `45c3d79e`, no seed of the simulator failed. It ran 2,000 from 108,700 and from 1,108,700; 300 from 2,008,700; and 100 from 3,008,700 and from 4,008,700. From 8,700 it ran 10 with real shards, 40 with moves and one with a death at each step.
It also grew a cluster of 1,000 nodes. We stopped its planted bugs after 27 of the 43, all of which it had caught.
On the same code, the first reproductions of [an old disk after a recovery](bugs/old-copy-from-before-a-recovery.md) and of [a lagging replica that leads](bugs/lagging-replica-leads.md) each passed ten times of ten. They used to fail in about half of their runs.

### What the twelve nodes had left open

We ran each of [those](twelve-nodes.md#every-run-of-the-second-pass) to its final checks, on twelve processes. The fleet was a hundredth of its size: 1,800 devices in 24 depots, with 1,000 records a crew unless a row says otherwise.
The nodes used under two cores together, and were not short of CPU as the first twelve were. So these runs show no stuck fold or lost wake-up, but say nothing of overload. The last is of `41cb9fbe` with `45c3d79e`, and the rest of `7dbc93bf`.

| Run | At full size | Here | Violations |
|---|---|---|---|
| The storm's rate for 15 minutes | Folding was unpaid after 11 minutes | It was paid in 2.2 s, after 4.6 million edits | None |
| One node dead and five restarted in turn, with 2% of connections to spare | A device waited 111 s, and a node took over 15 s to stop | 1.5 s, and 0.3 s | None |
| One node frozen for 30 s, and later another cut off for 30 s | Devices waited 36 s | 1.6 s | None |
| Two weeks away | Three shards stalled for 116 s | 0.2 s | **One:** 9% of edits were rejected, where 5% may be |
| The same, with the scenario's own 5,000 records a crew | | 0.2 s | None |

That violation came of our shrinking the crews: as many deletes fell on a fifth of the records, and the run had checked that each rejection followed one. At this size no link was full, so we [brought the stall about](bugs/entries-wait-behind-downloads.md) in another way.

### The conflict that a device did not report

[That failure](#final-reads-that-began-too-early) still has no known cause, and its history is lost. We played random histories of five devices on three versions. They wrote one field that is split twice, while its records moved, logs were trimmed, and devices were put back to backups.
Each device's conflicts, about 400 in all for each history, were then compared with the server's.

At `c8debcbf`, which is near the code that failed, one history of 100 failed. That led to [a download that left conflicts out](bugs/download-omits-conflicts-of-moved-writes.md). It is unlikely to be the same bug, since it needs a device that has never written to the space.
With that fixed, 81 histories passed. No device lacked a conflict in the eleven runs with moves above.

## Every line at `19ee9150`

We set out to run all of `make faults` and `make simulate`, from binaries that were built once. We had about 14 of 32 cores for 75 minutes, at a load average of 100 to 490.
**The first line of `make faults` got through 32 of its 200 seeds.** A run of it now takes about nine minutes of CPU, and not 140 s, so that line alone needs about 30 hours. In profiles, most of that was the devices' showing of their pending edits, and the checker.
The other seven lines ran whole. Most seeds ran as commands of their own, with the line's flags and `--seed`.

| Line of `make faults` | Seeds | Result |
|---|---|---|
| 200 runs | 1 to 32 | 30 passed. **13 ran out of time**, and passed when run again. **22 failed** P12: [the checker was wrong](bugs/checker-wants-a-replaced-part-reported.md) |
| Four long faults | 1 to 4 | Passed |
| A zone dead and a store stuck, for six minutes each | 1 | Passed |
| A replaced machine wakes | 1 to 4 | Passed |
| Zones | 1 to 4 | Passed |
| Five replicas | 1 to 4 | Passed |
| Moves | 1 to 20 | 16 passed. **4, 5 and 6 ran out of time.** Run again, 4 and 6 passed. **5 then failed** P2 and P6, **and so did 18**: [the checker was wrong](bugs/checker-forgets-shares-under-pending-edits.md) |
| Erasures under 20 faults | | Passed |

The four that ran out of time did so in the same minutes, when eleven clusters shared about four cores. Their devices did not drain within the two minutes. With moves, each log grew by 600 entries or more in every whole 10 s of that wait. In seed 13, the devices took up to 77 s
just to open their stores, and the one that failed had nothing left to send. Those four histories are incomplete, and could not be checked. From then on each run had about two cores, and none ran out of time. To make that change we interrupted seeds 16 to 21, and 7 to 9 with moves, and began them again.
The history of seed 12 was whole by then, and was checked by itself.

Eight of the ten lines of `make simulate` ran whole, and no seed failed: 10,000 seeds from 2,000,000; 2,000 from 3,000,000 and from 4,000,000; 300 with real shards; 1,000 with moves; 10 with a death at each step; the cluster of 1,000 nodes; and the planted bugs, of which all 43 were caught.
**The two lines of 100,000 seeds had not finished** when this was written. The first had had about 40 minutes of CPU, with no failure. The line from seed 1,000,000 had not begun.
That run was cut off, with no result. At `5c6f4bff` we then ran the first 70,000 seeds of each of the two lines, 5,000 at a time, and none failed. The last 30,000 of each have not been run.

### The twelve nodes at a twentieth of their size

These ran one after another on one cluster of twelve processes, at `3cec160b`: 9,000 devices and 4.5 million records, with room for 920 connections a node. Each reached its final checks, and **none had a violation.**
The nodes and the generator had three to six cores between them, so this time they were short of CPU. The times of acks say little, since the generator was up to two minutes late. The full size would need about 60 cores and 360 GB of disk.

| Run | At full size | Here |
|---|---|---|
| The storm's rate for 15 minutes | Folding was unpaid after 11 minutes | It was paid in 0.3 s, after 23 million edits |
| One node frozen for 30 s, and later another cut off for 30 s | Devices waited 36 s | The slowest took 8.4 s, and the longest stall was 2.5 s |
| One node dead and five restarted in turn | A device waited 111 s, and a node took over 15 s to stop | **87 s, and three nodes took over 15 s to stop.** The longest stall was 18.9 s |
| Two weeks away | Three shards stalled for 116 s | The longest stall was 10.1 s. The slowest device took 126 s |

So the third run's delays came back, at a load average of 450 to 490. Each of the three slow nodes gave up closing its files after 15 s and exited, as it should, and its successor started. The last two stopped in 2 and 7 s, as the load fell.
We then stopped three more nodes under load, to take their stacks, and each was gone in 3 to 8 s. **So we put the slow stops down to the lack of CPU, but have not seen what they waited for.**

## Changes to the tests, checked

Whenever a fault test changed, somebody who had not written the change checked that it was as strict as before. **These were not,** and were mended:

| Change | What was wrong |
|---|---|
| A device's read names one cursor | A read that a change overlapped was thrown away, and only such a read can be torn. It is now checked over its range of cursors, unless the next read gives the same answer |
| The log recorder carries on after an error | It ignored an answer of "unpublished", trusting the shard's revision to show the loss. That answer now fails the run |
| A crash on an old or empty disk fails the run | The repair still restarted a victim that had crashed during its fault, as in the 4 s of `old-disk-worst-case`. That now fails the run too |
| The cluster tests' network refuses connections | It replaced a case where it should have added one, so a leader that lost power was succeeded at once. `TestRandomFaults` now runs each seed both ways. `TestRequestsOutliveTheirLeader` did still cover a silent leader: it hangs if the election timeout is made 1,000 times longer |
| `FuzzPull` puts the right scope before every token | No input could ask for a page of the log any more. A panic planted there survived 100,000 inputs, where the old form found it in 2 s. The scope is now the fuzzer's choice (`268343d`) |
| The laws skip [dropped positions](drafts.md#positions) | They asked the code under test which ops it had dropped, so a planted bug that dropped every update of an item passed. They now work that out themselves, and `TestLaws` catches the bug in 0.3 s |
| The model of a replica draws edits of two ops | It was stricter, but sometimes wrong (`-rapid.seed=10245167857043669690`): it listed one edit's conflicts by op, and a replica lists them by record. It now sorts them with the replica's comparison, so it would not notice a change to that |
| The steering probe has a case with 24 devices | It was said to be sure of meeting the election, yet passed four times in five on `d394a1c`, which has the bug. Editing less often gave four passes in six. A new case pauses a follower, so that the election must wait. It failed four times in four there, and passed five in five on `65b009d` |
| `FuzzConnection` forges its token with the node's random number | Each fuzzing process has its own number, so the token was thrown away, and a planted panic survived 2,000 inputs, and later over 1,100. The process that sends the token now fills it in (`fe521f2`), twelve seeds were added, and the first seed finds the panic |

With the first four mended, five runs of every kind of fault passed, and all seven planted bugs were caught.

Two tests were themselves wrong, and were replaced:

- **Which edit was in progress when a device was killed** (seed 1033). Suppose that edits 1 and 2 are rejected and 3 is applied. The feed gives 3 its verdict first. If edit 4 then dies unsaved, the newest pending edit is 2, which the rig recorded a second time.
  It now takes the newest pending edit only if its number is new. A saved edit that it missed would be in the log with no author, which fails P3.
- **`operations.test.ts`** required a rejection to arrive before a later edit's verdict. P5 orders the decisions, and [not the news of them](../spec/protocol.md#reading). It now waits for `synced()`, and asserts the same rejection.

The other changes, including all those from `8aa8ce6` to `329173b`, were as strict as before. One was stricter: the test of a record with 68 fields of a million bytes now allows only one connection. Most were new format numbers in golden bytes, renamed arguments, or tests that went with a removed feature. The checks left three gaps on record:

- The suite's writers never give a position without a field, so its runs do not exercise dropped positions.
- `TestACommandOfAnOlderFormatDropsNothing` built its old command with the current encoder, and no test opened a directory of format 2.
- The cluster tests read a made-up `/proc/stat`, so no test checks what is read from the real one. We read it once by hand.
