# Work on a hidden record never reaches its row if the database shows it again

**Who found it.** An independent test of the connectors, by a model. Release 0.4 did the same.

**How it showed.** In three ways, and no row was listed.

- The office parked a job, which a filter hid. A technician's 30 minutes arrived, and the office opened it again. The row never got them.
- The office gave a visit of a deleted job to another job. The row never got the remark that had been written meanwhile.
- In a table that is its own parent, a record was made below a deleted one. It showed once that row was back, and never became a row.

**The cause.** The feed says nothing of an edit to a hidden record, and the source passed over its own edits, which can show one.

**The fix** is `keepWhatMayShow` in `internal/ops/source/hidden.go`. An edit of the source's gives leads if it takes a record past a filter, or if it restores one or gives it another parent.
To take everything that the feed calls stale would have been simpler, but each change to an item names its parent, and each that a formula reads may name a whole collection.
Such a lead can reach a child of a row that the database itself has deleted, so that no longer counts as a reason to delete the child's row.

**The tests** are in `hidden_test.go`.

**The cost.** The source decodes its own edits if any of its tables has a parent or a filter. It reads each record that it creates in a filtered collection that is written back, even in the first copy.
