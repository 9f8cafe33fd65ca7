# The fence

The rules and the safety argument are in `internal/cluster/fence/fence.go`. This is how we came to them.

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

The prototype went on silently when two disks of three were empty. Now that waits for an operator. The override is
a ten-second waiver of the fence, rather than a forced change of membership: it needs no directory, and cannot split
a group in two. Its cost is that lost nodes must be replaced at their old addresses.

One test failed when first run: with every state store damaged but every log intact, the override wiped all three
replicas and none began the shard again, because each had seen the others' logs as something to copy. The rule now
looks only at sound replicas.

## Evidence

`TestRandomFaults` runs 3 or 5 nodes in one process, under writes that are each read back through a random node. A
round cuts the power of any number of nodes, perhaps during a partition or a move, and may harm one disk in one of
nine ways. At the end every replica must hold every acknowledged write.

    go test ./internal/cluster -run RandomFaults -cluster.seed 201 -cluster.seeds 60 -cluster.rounds 12

| Code | Runs | Power cuts | Harmed disks | Partitions | Removals begun | Writes read back | Lost, stale or stuck |
|---|---|---|---|---|---|---|---|
| Two earlier versions | 120 | 3,302 | 1,070 | 735 | 340 | 1,403,440 | 0 |
| With the fix for a restarted leader (`engine.md`) | 60 | 1,615 | 544 | 344 | 201 | 720,955 | 0 |

The first row passed with two bugs present, both found on real processes: that deadlock, and a flipped bit in Pebble's
manifest (see `internal/manifest`). A toy state in memory is no substitute for them.

To see that the tests can fail, we broke the code in six ways.

| Break | What the tests saw |
|---|---|
| No floor | 10 of 20 acknowledged writes gone |
| No deposing of a leader that counts on lost entries | Raft panics |
| One voter need not answer | A replica with an old disk was ready while the only full copy was down |
| No fsync | Nothing came back after a power cut |
| Reads skip ReadIndex | A leader that was cut off answered with stale data |
| An interrupted restore is not resumed | The replica was thrown away |

The test of a resumed restore passed at first with resuming turned off, since the replica was simply rebuilt. It now
also checks that nothing was discarded.

Not shown by any test: that promotion needs a quorum to hold the new list, and that a retired member's old vote could
do harm. Both rest on the argument alone. The seed fixes the faults but not their timing.

## What it costs

While one voter is down, another that restarts waits, and a shard of three stops with it. No rule can do better from
what the two live disks hold: the restarted one may be an old copy. A token written at clean shutdown, to the disk and
to the directory, would prove a disk current and spare planned restarts. It is not built.
