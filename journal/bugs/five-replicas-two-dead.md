# With five replicas and two nodes long dead, restarting a third stopped every shard

**How it showed.** Three nodes were up on their own disks, and no shard answered without an operator.

**Cause.** Only one voter was ever demoted, since a majority of three voters could be two bad disks. The restarting node had to hear from the other dead one.

**Fix.** Voters are demoted until a bare majority of the replicas is left. Vacancies count towards the size of a quorum, so it is still three of five.

**Test.** The story `lab/sim/testdata/silent_voter.txt`, and `loseAMinorityAndRestartAnother` in `lab/sim/ordeals.go`.

**Cost.** If a third node of five fails before either of two silent ones has rejoined, the shard waits for it or for `cluster destroyed`, as a shard of three does.

**Review.** The simulator now also runs six and seven replicas, from seed 3,000,000 on. In 500 seeds with five to seven, nothing failed. The story fails when vacancies are not counted.
