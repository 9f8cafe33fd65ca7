# An export left out a job that was moving to a new space

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** The job was in neither space, and the command exited 0.

**Cause.** Shards are listed one after another. If the whole move fell between the answers of its two shards, the new space was not listed, and the departure was before the old space's listed head.

**Fix.** The spaces are listed twice. Any that is new in the second list is read too, and watched from its beginning.

**Test.** `TestAnExportHasEachRecordThatKeepsMovingToNewSpaces` in `internal/edge/api`.

**Cost.** A second listing.
