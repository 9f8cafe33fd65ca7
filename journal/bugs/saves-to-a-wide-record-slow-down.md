# Saves to a wide record slowed down

**Found** by an independent test of how the clients' calls grow, by a model.

**How it showed.** An offline tablet saved one field at a time, going round a record's 24 fields. A save went from 1 ms of CPU to 9 ms over 3,000 saves. With 12 fields it stayed under 1 ms.

**Cause.** Each save walks the pending ops that are on show, and a new op takes out the one that it repeats. The search for that looked only 16 ops down, so with more fields the chain was never shortened.

**Fix.** The search goes one op further for each field that it meets. To lift the bound altogether would make a launch cost the square of a backlog whose ops repeat nothing.

**Test.** "a wide record keeps only the latest pending save to each field on show" in `js/client/test/backlog.test.ts`.

**Cost.** The search may pass one more op for each field of the record.
