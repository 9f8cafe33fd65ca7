# A token with a part overwrote and deleted jobs that it had never held

**Found by** a test of the admitted limits, by a model.

**How it showed.** Ana held no job. Her create under the id of Bo's job replaced his notes, and her delete of another id deleted that. A subcontractor deleted a reading of a job that was not his, which no rule could guard.

**Cause.** The guards let a part write anywhere, since its user may have worked on a record that has left her.

**Fix.** A fourth guard asks whether she holds the record, has made it, or has held it. [The design](../who-has-held-a-record.md) says how the server knows.

**Test.** `tenure_test.go` in `internal/shard/scope`.

**Cost.** Each guarded edit reads its record and those above it. A subject costs one small write a day in each space with scopes. Blind writes by id, which 0.4 applied, are refused and kept.
