# Any bug that a writer could reach cost a whole shard, or stopped its nodes

**How it showed.** Three different inputs made all three replicas declare themselves corrupt, and two others made nodes panic. Other groups could not
read their acknowledged data.

**Cause.** A stored value that did not decode counted as damage to the disk, although its checksum was good. Nothing caught a panic in Apply, in a
read, or in an answer to a peer.

**Fix.** Either is now a fault. It fails one read, or one piece of upkeep. In Apply the replica undoes the command, tries it with empty caches, and
then asks the others. If all fail, they refuse the command and go on. It gives itself up only if another has applied the command. The scrub rebuilds a replica that alone cannot read a space.

**Test.** `internal/shard/space/fault_test.go`, `TestAnEntryOnWhichEveryReplicaPanicsStopsNone` in `internal/node/fault_test.go`,
`TestAHandlerThatPanicsFailsOnlyItsCall` in `internal/replication/peer/peer_test.go`, and
`TestAReplicaThatCannotReadASpaceIsRebuiltOnlyIfAMajorityCan` in `internal/ops/scrub/scrub_test.go`.

**Cost.** One new query between replicas. A shard waits for their answers each time that such a command is sent. A value that is wrong on one replica,
under a good checksum, fails that replica's reads until the scrub reaches its space.

`TestRandomSequencesOfHostileCommands` searches for such bugs. It plays each seed twice, with up to 14,000 files in an edit and with up to 20. It was run
on commit `343d60c`, with the few helpers that it needs copied in, and their call of `Announce` written as it was then. It found:

| Play | Failure | Bug |
|---|---|---|
| `0 with 14000` | A command of 45 KB takes 8.5 GB | [rejected-edit-fills-memory](rejected-edit-fills-memory.md) |
| `12 with 20` | 601 edits to an erased record, in 2 KB, take 529 MB | [late-edits-swell-an-erasure](late-edits-swell-an-erasure.md) |
| `15 with 20` | An erasure has not ended after 100 steps | [erasure-never-ends](erasure-never-ends.md) |
| `26 with 20` | Reading the held edits reports corruption | [held-edit-with-no-body](held-edit-with-no-body.md) |
| `18 with 20` | The arrival of a record with marks, in 1 MB, takes 3.7 GB | [marks-freeze-a-move](marks-freeze-a-move.md) |

Of the first 12 seeds with many files, 9 failed there. Of the first 50 with few, 16 did. Each failure was matched to its bug by its symptom.

**Review.** The first form of this fix refused a command once a majority had failed, and kept that only in memory. A third replica that applies the command,
and a restart on a release that can, each made [the replicas differ](replicas-differ-over-a-refused-command.md). Both are fixed.
A contained panic also passed unnoticed in the audits and the promise check, which used to see a crash. They now look for one in each node's log.
