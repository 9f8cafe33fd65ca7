# A visit with a job and no asset never leaves the database

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A visit had two references that cascade, and its row left the first one null. It was listed for good, since its parent was not in the cluster.

**The cause.** `findParent` in `internal/ops/source/mapping.go` gave a table one parent, by the first such reference.

**The fix** is in `internal/ops/source/parents.go`. A row goes with the first parent that it names. If that is a later reference, the parent's id in its shadow has a prefix that says which. Shadows that go by the first reference stay as they are, so no stored one must be converted.
To prefer a reference whose column is `NOT NULL` would have been simpler. It fails if both are optional, and would have given the existing shadows another meaning.

**The test** is `TestAChildGoesWithItsSecondParentWhileItHasNoFirst`.

**The cost.** A row that names no parent at all is still listed.
