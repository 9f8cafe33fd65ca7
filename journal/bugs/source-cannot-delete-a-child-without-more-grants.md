# A deleted child keeps its row if the source's role cannot read a table that refers to it

**Who found it.** An independent test of the fixes to the PostgreSQL source, by a model.

**How it showed.** A child is deleted, but its row stays, and is listed with "permission denied". That happens if the role cannot read all of the row's columns, or a table whose foreign key to it cascades or sets a value. It is new since release 0.4. `lab/open/user/child-keeps-its-row-if-the-role-cannot-read-a-table-that-refers-to-it.mjs` fails, and its control passes.

**The cause** has not been proved by a fix. The source now brings a deleted child's row back whole, and does not delete one if that would cascade to other rows. Both need more reading: see `readTexts` in `internal/ops/source/rows.go`, and `findCascades` in `inspect.go`.

**It is open,** and no fix has been tried. The design is to refuse at the start, and to print the `GRANT` to run.
