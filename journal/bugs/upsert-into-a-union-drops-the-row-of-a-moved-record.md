# An upsert into a union drops the changed row of a moved record

**Who found it.** An independent test of the fix to imports into unions, by a model. Release 0.4 has it too.

**How it showed.** A union's record moved to another space, and its row then changed. The import counted it as already there, and wrote nothing. The script is `lab/open/office/changed-row-of-a-moved-record-of-a-union-is-dropped.mjs`.

**Cause.** `seekAbsent` follows the `movedTo` of a failed read, and `compositeRecord` in `internal/shard/reads` never gives one.

**It is open,** and no fix was tried. That read could look at the id's seat in each source. But in the new space the same id may name a record of another source, so the row must follow the stored record, and not its id.
