# The PostgreSQL source became the synchronous standby, and stopped every commit

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** Under `synchronous_standby_names = '*'`, the loss of one standby made PostgreSQL choose the source. No commit ended after that.

**The cause.** Any sender whose last status has a flushed position is a candidate. The source confirmed only after its own commit, which was waiting for it.

**The fix.** Each status with a position is followed in the same packet by one with none, so the slot advances and the source is no candidate. [Checking the database](../source-checks-the-database.md) has the design.

**The test** is `TestTheSourceIsNeverTheSynchronousStandby`.

**The cost.** `pg_stat_replication` shows no position for it. If a standby's answer falls between the two messages, a lone commit can wait for the next one, which the source's own heartbeat gives within 2 s. That was reasoned, and not seen.
