# An import stored what the database's settings made of its values

**Found by** an independent test against PostgreSQL.

**How it showed.** With `extra_float_digits = 0`, 1234567 was stored as 1234570. Other settings changed text, intervals and ranges of dates.

**Cause.** Rows are read as text, and only `bytea_output` was pinned.

**Fix.** The encoding and every style of output are pinned for the transaction. The time zone and the order of days and months stay, since they decide what the query means.

**Test.** `TestADatabasesOwnSettingsChangeNoValue` in `internal/ops/sink`, which failed without the fix.

**Cost.** None.
