# One round with a wrong clock deleted the earlier restore points

**Found by** a lead from an independent test of backups against a faulty bucket.

**How it showed.** In a test of the retention rule, one point that was dated two years off, either way, left one or two points of seven.

**Cause.** A point's age was the difference between its time and that of the latest.

**Fix.** An age is the sum of the gaps since, and a gap that runs backwards or is far longer than usual counts as a usual one. Refusing a round whose clock differs from the cluster's was considered, but then one node's wrong clock would stop all backups.

**Test.** `TestWhichPointsAFollowerKeeps`, which failed without the fix.

**Cost.** After a long stop of the follower, old points stay for up to `--keep` more. Erasure still removes them in time.
