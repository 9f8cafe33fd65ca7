# The source doubles a sum whose column is added with its figures

**Who found it.** An independent test of the fixes to the PostgreSQL source, by a model.

**How it showed.** A column for a sum is added to a table, and filled with the figures that the records already have. The source doubles them, in both the records and the rows. Release 0.4 does so too. `lab/open/user/sum-column-that-is-added-with-its-figures-doubles.mjs` fails, and its control passes.

**The cause** has not been proved by a fix. `opsFor` in `internal/ops/source/plan.go` sends the difference from null, so the whole figure is added to the record's.

**It is open,** and no fix has been tried. The design is to hold and list a new sum column's value that is not zero, if the record has one. Until then, add the column empty.
