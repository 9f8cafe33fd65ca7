# A follower that applied more slowly than its leader kept its log for ever

**How it showed.** By reading, and then in a test. It stored every entry in time, so nobody sent it a copy, and it could trim none that it had not applied. Its disk would fill, and erased values would stay in its log.

**Cause.** A replica asked for a copy only if its leader no longer had the entries that it lacked.

**Fix.** It also asks for one if an entry has waited five minutes to be applied, and the log is due to be trimmed.

**Test.** `TestAReplicaThatStaysFarBehindItsOwnLogAsksForACopy` in `internal/replication/replica/state_test.go`.

**Cost.** Such a follower copies its shard again and again.

**Review.** The test fails if such a follower asks for no copy.
