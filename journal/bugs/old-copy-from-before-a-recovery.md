# After `cluster abandon`, one old disk overruled two sound ones

**How it showed.** Every disk was put back, the operator gave up the later edits, and new ones were acknowledged. Then one node got its disk with the abandoned history again. Shards stopped, or lost the new edits and had the abandoned ones back.

**Cause.** A recovery raised neither terms nor the revision of the map, so the history that was given up could outrank the chosen one.

**Fix.** The id of a recovery is a number far above every earlier term. Every replica leaps to it before it does anything in the new epoch, and so does the revision of the map. An older log then loses every comparison, is not read meanwhile, and is set aside. A copy of the state that contradicts a committed entry is now distrusted, where it used to end in a panic.

**Test.** `TestADiskFromBeforeARecoveryDoesNotOverruleTheOthers` in `internal/replication/cluster/history_test.go`, and the story `lab/sim/testdata/before_a_recovery.txt`. For the panic, `TestACopyThatContradictsACommittedEntryIsDistrusted` in `internal/replication/replica/state_test.go`.

**Cost.** Every shard holds one election at a recovery. After one, a term takes seven bytes in the log and between nodes.

**Review.** A disk with a split that the recovery gave up had no test. Its node stops and says why, and the others go on: `TestADiskWithASplitThatARecoveryGaveUpStopsOnlyItsOwnNode`. If two recoveries know nothing of each other and the later one has the lower id, as with a clock that is behind, a disk from between them [overruled the others](recoveries-ordered-by-the-clock.md).
