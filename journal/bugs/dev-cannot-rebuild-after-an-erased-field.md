# `shapeshift dev` could not rebuild its cluster a second after a field was erased

**How it showed.** The script `drafts_erased` failed on a busy machine. A draft that changed a published version was refused: "the log has an op that no app can make".

**Cause.** A shard's leader logs the erasure of a field in each space within a second, and a rebuild refused any such op. The script usually changed its draft before that.

**Fix.** A rebuild leaves that op out, and keeps its place. [The catalog says what is erased](dev-rebuild-brings-back-erased-field.md). An erased record or file still stops a rebuild.

**Test.** `internal/ops/cli/testdata/drafts_erased.txtar`, which now waits until the erasure is in the log.

**Cost.** None.

**Review.** Without the fix the script had not finished after 70 s, where it takes three. We added two edits after the erasure, the second over the first. The rebuild kept the last value, and made no conflict.
