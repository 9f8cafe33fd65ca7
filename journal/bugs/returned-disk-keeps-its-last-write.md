# A disk from before an unsafe recovery keeps the last write that was given up

**Found by** the test of [another fix](returned-disk-keeps-a-given-up-version.md), which failed in about one run of four.

**How it showed.** A node came back on a disk from before `cluster abandon`. Its shard's log was not set aside, and the replica was not refilled. It became ready, and read `depth` as `pressure`. In the simulator, it went on with one write more than the other replicas.

**Cause.** A log stores its commit index only with its next entry, and the state is flushed independently. So the last applied entry looked like an uncommitted tail. The leader replaced it in the log, as Raft does, and the state kept its effect. The first guess, a race in the comparison of catalogs, explained only why that comparison did not stop the node. It is fixed too.

**Fix.** A log from before a recovery counts as committed as far as its state has applied, so it is set aside with those edits. And whenever Raft replaces an entry that the state has applied, for whatever reason, that state is rebuilt.

**Test.** `lab/sim/testdata/applied_before_a_recovery.txt`. The test that found it then passed 36 runs of 36.

**Cost.** By reasoning, a disk with an old log beside a newer state may be refilled although that state was sound.
