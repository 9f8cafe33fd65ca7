# An upsert puts a moved child below a job that has stayed behind

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A visit had moved with its job, and its row then named another job of the old space. The import wrote that id in the new space, where it named nothing, and exited with 0.

**The cause.** A row that follows its record is sent straight to the new space. So the cluster cannot know that its ids were meant in another.

**The fix** is `checkNewParents` in `internal/ops/importer/references.go`. If such a row changes a reference that cascades, the import looks for that parent from the row's own space. The row is bad unless the parent is where the record is.

**The test** is `TestARowCannotGiveAMovedChildAParentThatHasStayed` in `internal/ops/cli`.

**The cost** is one or two reads for each such row.
