# A former writer to the whole space passed for a user of release 0.4

**Found by** an independent test of the fix to [the guard of scoped writes](../who-has-held-a-record.md), by a model.

**How it showed.** With no upgrade and no restore, Cy wrote once over HTTP with a token for the whole space. Later she had only a part, and overwrote a job that had been made meanwhile for another crew.

**Cause.** A subject whom a space has met, and who has no row of leases, is taken for one from before the upgrade, and trusted for a week. Only a read or a guarded edit made that row.

**Fix.** Any edit by which a space with scopes meets a subject makes it.

One who first wrote before there were scopes still gets the week. She may have downloaded the whole space after that edit, which leaves no note, and once the log has expired nothing else speaks for her work.

**Test.** `TestAFormerWriterToTheWholeSpaceGetsNoTrust` in `internal/shard/scope`.

**Cost.** One small row for each writer of a space with scopes, in the commit of her first edit.
