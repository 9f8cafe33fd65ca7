# The conflict of a delete named a record and an author outside the scope

**Found by** an independent test of earlier leads, by a model.

**How it showed.** Ana deleted a site while Bo changed his job there. Her conflict had his name and the job's id.

**Cause.** `Audience.Show` kept a conflict's record below and its author, which only notices lost.

**Fix.** It takes them out, with that side's values, unless the token may read the record below.

**Test.** `TestHerDeletesConflictNamesNoRecordThatSheCannotRead` in `internal/shard/scope`.

**Cost.** Nothing.
