# A name or a setting of the database stopped the source

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** A key column called `version` made it exit. It never started beside a publication of all tables. A table with a capital could not be named. Under a long `wal_sender_timeout` it hung up on one large transaction for ever.

**The cause.** A query had an unqualified column, the table `state` had no key, the flags were read as CSV, and the stream's patience was fixed while the server's was not. Write-back also spelled keys in the database's own zone and style of dates.

**The fix.** Rows are read by position, `state` has a key, the flags keep their quotes, and both connections set all that they depend on. Only a write itself runs in the database's zone, for the sake of its triggers.

**The tests** are `TestOrdinarySetUpsAreFollowedBothWays`, `TestTheStreamHasATimeoutOfItsOwn`, `TestTriggersAndDefaultsHaveTheDatabasesOwnZone` and `TestAFlagOfNamesKeepsItsQuotes`.

**The cost.** Nothing.
