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

`TestRandomSequencesOfHostileCommands` searches for such bugs. On commit `343d60c` it finds `late-edits-swell-an-erasure` and `rejected-edit-fills-memory`. With fewer
files in each edit, so that those two do not come first, it also finds `held-edit-with-no-body`, `marks-freeze-a-move` and `erasure-never-ends`.

**Review.** The first form of this fix refused a command once a majority had failed, and kept that only in memory. A third replica that applies the command,
and a restart on a release that can, each made [the replicas differ](replicas-differ-over-a-refused-command.md). Both are fixed.
A contained panic also passed unnoticed in the audits and the promise check, which used to see a crash. They now look for one in each node's log.
