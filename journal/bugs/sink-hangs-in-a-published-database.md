# The sink never finished in a database that publishes all its tables

**Found by** an independent test against PostgreSQL.

**How it showed.** It started again every second, and `--once` never ended.

**Cause.** PostgreSQL refuses to change a published table that has no replica identity. The sink's state has no key, and neither has a table with long ids.

**Fix.** Each start gives such tables a full replica identity, if they are published. So a publication that is added later costs one restart.

**Test.** `TestTheSinkWritesToADatabaseThatPublishesAllItsTables` in `internal/ops/sink`, which failed without the fix.

**Cost.** None.
