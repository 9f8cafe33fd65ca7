# A late HTTP edit puts a moved child below a job that has stayed behind

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A visit had moved with its job. A program that had not heard of that gave it to another job of the old space. The edit followed the visit and was applied, so the visit was below no job, and nobody was told. The PostgreSQL source did the same. A device's edit was rightly rejected.

**The cause.** A program's ops are made in the space that decides them. An id that this space had never had was taken for one of its own, so the check for a parent in another space passed.

**The fix** is `hasStayed` in `internal/shard/program/lower.go`. Such a parent keeps the edit's own space for its home, as in a device's edit, and the edit is rejected as `record_missing`. Only the leader makes the ops, so this needs no gate.

**The test** is `TestALateEditCannotGiveAChildAParentThatHasStayed` in `internal/edge/api`.

**The cost** is one more read for each parent of an edit that has followed its records. Children that were stranded already stay so.

**Review.** A model that had not written this sent nine kinds of late edit and upsert to a moved child with a second parent that had stayed. Each ended as in release 0.4, so an edit that only repeats that parent is still applied, and so is one that gives another such second parent.
