# A member refuses to restart once it has fewer seeds than replicas

**Found by** an independent test of replication.

**How it showed.** A founder was retired and taken off `--seeds`. The next member to restart with `--replicas 3` exited with "3 copies do not fit on 2 founding nodes".

**Cause.** The command and the cluster's settings both made that check at every start, although the flag is read only at the founding.

**Fix.** The command passes over a directory that has joined a cluster. The cluster makes its own check at the moment of founding.

**Test.** `TestAMemberRestartsWithFewerSeedsThanReplicas` in `internal/replication/cluster`, and `found.txtar` in `internal/ops/cli/testdata`.

**Cost.** None.
