# A shard with nearly full disks stops a space on another shard

**Who found it.** An independent test of the fixes to waits and disks, by a model. Release 0.4 has it too.

**How it showed.** Three nodes of five had 5% of their disks free, so one shard took no writes, while another had a quorum with room. Tablets returned whose edits went to and fro between the two. Edits to their space on the shard with room then stopped, which breaks P14. The control, with the same edits made one space after the other, passes.

**Cause.** Before it staged anything, a push asked each shard by a read whether it was slow. A shard with full disks answers reads, but could write no ruling, and only a ruling frees a staged space.

**Fix.** Each shard must [just have committed something](../a-stage-always-ends.md). In case a disk runs low after that, rulings and releases may use its reserve. In the finder's story the slowest edit then took 26 ms, where one had waited over 20 s.

**Tests.** `TestNoSpaceIsStagedForAnArbiterThatAnswersButCannotCommit` and `TestAStageEndsWhateverStopsItsShardsMeanwhile` in `internal/shard/routing`, and `TestOnlyAProposalThatMayUseTheReserveIsTakenOnALowDisk` in `internal/replication/cluster`.

**Cost.** A push across shards first takes an empty commit on each shard that has been idle.
