# A visit with a job and no asset never leaves the database

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A visit had two references that cascade, and its row left the first one null. It was listed for good, since its parent was not in the cluster. The script is `lab/open/user/visit-with-a-job-but-no-asset-never-leaves-the-erp.mjs`.

**The cause.** `findParent` in `internal/ops/source/mapping.go` gives a table one parent, by the first such reference.

**It is open.** No fix was tried. Each shadow would have to say in which table its parent is, which changes the source's stored format. Until then, leave the optional reference out with `--column`, or do not let it cascade.
