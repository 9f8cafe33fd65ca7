# The first fence

> **Replaced** by [demoting a silent voter](demotion.md), which rebuilt the fence and proved it again. Today's rules are in [`fence.go`](../internal/replication/replica/fence.go).
> This entry is about the fence that ran around Dragonboat, at `86edc7e`. The section on telling the devices still holds.

**Decision.** Treat every start as a start from an old disk. Before a replica votes, it asks every other voter how far its log reaches. The best answer is the replica's *floor*, and it
votes for no candidate whose log is below that. We call this check the *fence*.

## The problem

A node may come back with an old or empty disk. With plain Dragonboat, the leader down and the third replica
lagging, 100 of 200 acknowledged writes vanished with no error. With the leader up, the node panicked.

A prototype with fixed members fixed both through public plug-in points. In 1,621 random rounds (7,079 kills,
1,931 disk rollbacks, 984,577 acknowledged writes) it lost nothing. With the fence off, 46 of 48 clusters failed.
Its wrong guesses, each reproduced: asking 3 of 4 peers lost a write; intercepting heartbeats missed a longer
uncommitted tail; a fixed floor deadlocked; an old disk from a one-voter period elected itself.

It left open where the list of members comes from, when the disk that holds the list is the suspect.

## Where the list comes from

These options were reasoned about. Only the last was built.

1. **A linearizable read of the directory.** Simple, but no shard could restart while the directory had no
   quorum, and the directory's own group would need a second method.
2. **Raft's own membership, as the peers report it.** A change takes effect when it is applied, so peers would
   have to report unapplied changes, and removed members would have to keep tombstones.
3. **A map that runs ahead of Raft.** The directory lists a voter before Raft promotes it, and drops it only after
   Raft has removed it. The leader promotes only when a quorum of the old voters have stored that list. Then any
   old map will do as a start: if all its voters report the same revision, the list is complete, and if not, one
   of them has a newer map. One method serves every group, with no quorum needed.

Three things followed.

- A new learner cannot ask all the voters, since it usually replaces a dead one. The map names the process that it
  was planned for, where it has no past and needs no fence. If that process ends, the copy begins again under a
  new id.
- A removed member is not asked, yet might hold our old vote. So each replica drops messages from ids that its map
  has retired, and reports the highest term that it has heard from anyone.
- A damaged state store is handled as a lost disk, under the same id. A cluster of three has no spare node, and
  Raft allows one member an address, so adding before removing is not open to it.

## Beyond the fault model

The prototype went on silently when two disks of three were empty. Now such a shard waits for an operator to order an *unsafe recovery*, with `cluster abandon`. That suspends the fence for
ten seconds. We chose it over a forced change of membership because it needs no directory, and cannot split
a Raft group in two. Its cost is that lost nodes must be replaced at their old addresses.

One test failed when first run. With every replica's data damaged but every log intact, the recovery wiped all three
replicas and none began the shard again, because each had seen the others' logs as something to copy. The rule now
looks only at sound replicas.

### Telling the devices

At first an unsafe recovery left the epoch alone. A device that had seen edits 2 and 3, both lost, was later sent edit 4 of
the new history. It kept `kept0 lost0 lost1 new2` for good, where the server had `kept0 new0 new1 new2`
(`TestDevicesAreToldWhenAShardGoesOnFromAnOlderCopy`). So the epoch must change. We reasoned about where to keep it.

| Option | |
|---|---|
| In the directory | That may be the very group that has no quorum, or has lost entries |
| In each shard's log | Only that shard's devices would start over. But the protocol has one epoch, and the shard could serve nothing until the entry was committed |
| A counter on each node | If the disks that hold it are lost, it can repeat a value |
| **A set of random ids on each node** | Built. The epoch is their XOR with the founding epoch. Nodes merge their sets when they connect, so whatever follows from an unsafe recovery reaches only nodes that have the new epoch. The cost is that every device downloads again, even if nothing was lost |

Working this through showed two more holes. An abandoned node that came back might have applied entries that the others
had replaced, so it now refuses to start. And a directory that had lost entries would never accept another catalog entry, so it is
refilled from the shards.

**A single node on an old disk** has nobody to ask, so only a device can reveal it. We guessed that a snapshot would mend a device whose cursor was past the end of the log. The test hung instead, since a client
refuses a snapshot that goes back. Such a device is now told to start over. That still missed a device whose cursor the new history had overtaken
(`TestASingleNodeNoticesACursorFromALostHistory`).

| Option | |
|---|---|
| A new epoch at each start | Every restart would make every device download everything |
| An id for each start, with the heads of the logs at that moment | A device would keep an id with each cursor, and the node a head for each space and start |
| The node remembers in which start it last fed each device | A Follow becomes a write, which a full disk would stop. It is also fooled when the newer disk is put back again |
| **The device says what it saw at its cursor** | Built. A change carries its time in milliseconds, which the device sends back. The node stores nothing, and reads one change for each Follow |

The clock need not be right: the check fails only if two histories have the same millisecond at one position. A trimmed change
cannot be checked, so that device takes a snapshot, and a lone node begins any unfinished snapshot again after a restart. HTTP cursors carry the same time, and get 410 if it is wrong.

A lost migration moves no cursor, so a device went on reading through lenses that the server no longer had (`TestASingleNodeNoticesALostMigration`).
Each catalog entry now comes with a digest of itself and all earlier entries, which the device sends back. The digest covers content
alone, so publishing the same files again costs nobody a download.

None of this replaces a new epoch. [The cluster](../docs/reference/cluster.md#when-every-copy-is-old) lists what goes unnoticed.

## Evidence

`TestRandomFaults` ran 3 or 5 nodes in one process, under writes that were each read back through a random node. A
round cut the power of any number of nodes, perhaps during a partition or a move, and might harm one disk in one of
nine ways. These are of 12 rounds each, from seed 201.

| Code | Runs | Power cuts | Harmed disks | Partitions | Removals begun | Writes read back | Lost, stale or stuck |
|---|---|---|---|---|---|---|---|
| Two earlier versions | 120 | 3,302 | 1,070 | 735 | 340 | 1,403,440 | 0 |
| With the fix for a restarted leader ([the engine](engine.md)) | 60 | 1,615 | 544 | 344 | 201 | 720,955 | 0 |

The first row passed with two bugs present, both later found on real processes: that deadlock, and a flipped bit in Pebble's
manifest. A toy state in memory is no substitute for real processes.

To see that the tests can fail, we broke the code in eight ways. The last two needed tests that reach inside a node.

| Break | What the tests saw |
|---|---|
| No floor | 10 of 20 acknowledged writes gone |
| No deposing of a leader that counts on lost entries | Raft panics |
| One voter need not answer | A replica with an old disk was ready while the only full copy was down |
| No fsync | Nothing came back after a power cut |
| Reads skip ReadIndex | A leader that was cut off answered with stale data |
| An interrupted restore is not resumed | The replica was thrown away |
| Promotion need not wait for a quorum to store the list | Raft promoted a voter that neither follower's map named |
| A dropped member is heard | A follower took its entry, and never got an acknowledged write |

Two of those tests at first passed with their rule broken. The replica whose restore was not resumed was simply rebuilt, so the test now
also checks that nothing was discarded. The test of promotion counted voters, and the old one left too soon after the new one came. We also once added a flush to the random faults, which replaced a case where it should have added one. Each seed now runs both ways.

## What it costs

While one voter is down, another that restarts must wait, and a shard of three stops with it. The two live disks cannot prove that the restarted one is not an old copy. For the same reason, a cluster that is killed and comes
back one node short needs an operator.

A single-use token, written at a clean shutdown, could prove a disk current and spare planned restarts. We reasoned about where it could be spent:

- **In the directory,** it fails where it is wanted. With three nodes, one down and one restarting, the directory has no
  quorum. Spending it without one lets a copy of that disk spend it again.
- **With any other voter,** it is unsound. X restarts on Y's word while Z is down, and acknowledges writes with Y. Its disk
  is put back to the copy with the token, and Y goes down. Z vouches for it, and the writes are lost.
- **With one voter, in its memory,** it looks sound. But it must survive that voter's removal and an unsafe recovery, and it does nothing for crashes.

We did not build it. [Demotion](demotion.md) later removed most of this cost in another way.

## Damaged state took a good log with it

After some 800 clean runs, the fault suite lost acknowledged edits: seed 13, at `8d3d718`. It flipped a bit in one node's data, which nothing read
just then. In the next fault that node led a shard, one follower was cut off, and the other came back with an old disk. The fence worked, and both waited for
the leader. But 1.2 s after the leader returned, it read the bad block, and we wiped any replica with damaged data, **log and all**. That log was the only copy of about a
second of edits. The others then lowered their floors, and went on without them.

Two bad disks of three are outside what we promise. But the log was whole, and it was we who deleted it. The rule had counted only the disks that were *known* to be bad, and an old disk never is.

| | |
|---|---|
| Check all of the state at each start | Reasoned: gigabytes to read, and damage that comes while running is as bad |
| Wait for an operator if the log is committed beyond every sound one | Reasoned: the commit index is stored lazily, so the last edits would still go. And the data is there to be had |
| Wait until a sound replica is as far on | Reasoned: enough while the others run. If they have restarted, their floor is this very log, and all three wait for ever |
| **Lend the log** | Built, as rule 8. The replica passes the fence as a sound one, and runs in Raft with no state. It can vote, win and send entries, but answers nobody. Once a sound replica has its last entry, it is wiped |

Before that, `TestDamagedStateDoesNotTakeTheOnlyFullLogWithIt` lost 10 of its 20 acknowledged writes. The price is an extra election whenever a leader is damaged. A lender also cannot send a snapshot, so if the others need one, the shard waits for an operator, where before it would have lost the edits in silence.

The first form had two gaps:

- **Beside an empty disk, nothing was lent,** and the operator's only remedy deleted the log. `TestALogIsLentBesideAnEmptyDisk` was left with 10 of its 20 writes. Now a log is lent whenever a sound replica
  can continue from it, and the lender is not wiped until the empty replica is refilled. (That race is reasoned: the test passed without the wait.) A log that nobody can use is copied to `log.abandoned` before an unsafe recovery deletes it.
- **A replica forgot that it was damaged when it crashed.** A checksum finds the damage again, but data that only differs from the other replicas' reads well, and was served again (`TestAnOverruledStateIsNotTrustedAfterARestart`). That finding is now stored.
  We rejected storing every such finding: if all three nodes started with `state/` not mounted, no restart would undo it.

## A tail that nobody could stand with

The map called a member a voter before Raft did, so a learner's log was part of the floor. A leader sends entries before it syncs them, so after a power cut the learner may
have the longest log. Then nobody else reaches the floor, and the learner cannot stand for election. The shard has no leader, with no bad disk (`TestALeaderIsElectedWhenALearnerAloneHasTheLastEntry`).

| | |
|---|---|
| Leave out whom the map has only just made a voter | Reasoned: the map does not know when Raft follows. Leaving out everyone who joined loses entries in the model |
| Ask the engine whether it is a learner | Reasoned: a voter that is replaying its log says yes, which is unsafe, and a fenced one has no engine |
| Let the learner stand, or hand on its tail | Reasoned: a change to Raft, for entries that were never committed |
| **Read it from the log** | Built, as rule 9. A member that is no voter by its own committed log is a *bystander*, and only that part of its log is a floor |

A bystander may be a voter that has not heard so, and its acknowledgements may have counted. But only the subject of the latest change of members
can be one, and it counts only in a group that is one too large. With three replicas that quorum is three of four. Two are left, and at most one disk is bad.

We ran the real rules over a small model of Raft, with promotions, removals, unsynced tails, a lazily stored commit index, and old, empty and damaged disks. It corrected the first design three times.

| What it found | The fix |
|---|---|
| A damaged replica was wiped because a learner knew its entries to be committed. The learner crashed and forgot that, and they were lost | A bystander's log is never the sound one of rule 8 |
| The same, with a new voter that forgot that its promotion was committed | The commit index is synced as it passes a change of members |
| A voter that has been **removed**, and is still listed, stalls a shard just as a learner does. We had allowed for that only if no other leader came between, and the rest stalled within 1,000 histories | Every removed voter is a bystander. It may have led, so our acknowledgement to it counts for the floor, and the others are asked after it |

Twice the model itself was wrong, and reported a stall that Raft does not have: its
candidates skipped the pre-vote, and a leader that removed itself never stored its last entries. In the end it lost nothing in a million histories for each of 2, 3, 4 and 5 replicas, and always recovered in 400,000 for each of 3 and 5 with no bad disk. To see that it can fail, we broke the rules.

| Break | First history that failed, of 60,000 |
|---|---|
| A bystander's whole log counts | No leader, seed 1 |
| Only learners are bystanders | No leader, seed 52 |
| Whoever joined is a bystander for good | An entry lost, seed 6,487 |
| A bystander's log is a sound one | An entry lost, seed 627 |
| No floor, or no lending | An entry lost, seeds 2 and 340 |
| The commit of a change is not synced; an acknowledgement to a bystander does not count; no deposing | **None.** Each has a small test of its own. An earlier form of the model found the first at seed 37,345 |

The fault suite then passed seeds 1 to 16 with only its power cuts, kills, moves and harmed disks: 400 faults on nodes and 6,006,193 edits. We did not look whether any run met this case.

The cluster test's first form was wrong, and failed once in a dozen runs. On a
learner that lagged, it forged an empty entry where the leader had a real one. With a lag brought about, it failed 14 times of 14, and with none it passed 10 of 10. It now waits for the learner, asserts the same, and passed 96 runs of 96.

Two things were only reasoned: the order in which replicas are asked, and a stall that remained if a refused change of members, a lone tail and a power cut all met.

## An unsafe recovery that chose the shorter history

Seed 27,307 of the simulator failed at `ed8de51`, the only one of 100,000. Two of a group's three disks were bad, which is more than the fence allows for: one was empty, and one was an old copy. The old copy
dated from a moment when the third replica was only a learner, so the two started without waiting for it, and the old copy led. The empty one then copied its state from the third, whose history was longer.

The leader could commit nothing, since both followers acknowledged entries beyond the end of its log. It ignored those answers. Its log grew with proposals that never committed, and 26 s later, after the operator's
recovery had ended, it passed theirs. Only then was the fork noticed, and the followers set their longer logs aside. So the recovery kept less than it could have, and needed a second one.

Now, while an operator's unsafe recovery is in force, a leader that has committed nothing gives up its log when a follower has committed beyond it. We did not extend that to other times. After a recovery, such an answer comes from the history that was
given up, and to yield to it would lose new edits. With the change, seeds 1 to 100,800 pass.
