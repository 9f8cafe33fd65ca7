# A conflict was missed once a field no longer merged

**Found by** an independent test of the fix to [a rollback's cost](../a-rollback-under-load.md), by a model. The code of release 0.4 has it too.

**How it showed.** One random story was played on two real nodes, of which one was restarted after each change of the catalog. In 9 of 37 stories they ended with different conflicts. Those that we read had changed a text or a sum to `merge: last`.
Ana adds a word while the text still merges. Bo sees that and adds another, after the change. Cy, who has seen neither, replaces the text. Bo was told, and Ana was not.

**A wrong guess.** We took it for a stale mark that had outlasted the catalog. But a leader that drops its marks at that point did as badly against the full steps.

**Cause.** A leader takes a plain write to end every earlier claim on its field, and reports the next overwrite without reading the record. A claim on a word or on an addition outlasts such a write.

**Fix.** A write ends all claims only in a field that no version has given a merge setting.

**Tests.** Those in `internal/shard/decide/merge_settings_test.go`. The random one passed 400 seeds. The stories on real nodes then ended alike.

**Cost.** A contested write to a field that once merged is decided on its head, as it was while it merged. That was not timed. Conflicts that were missed stay missed.

**Review.** A second model played that story with the TypeScript SDK on a real node, and both Ana and Bo had a conflict. It ran the two random tests from 400 new seeds, and read where the marks take a write to be the only one. It found no fault, and did not time the cost either.
