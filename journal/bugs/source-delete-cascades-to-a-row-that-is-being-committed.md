# The source's delete cascades to a row that is just being committed

**Who found it.** An independent test of the fixes to the PostgreSQL source, by a model. Release 0.4 let every delete cascade.

**How it showed.** The office added an invoice line to a visit, and committed just after a technician had deleted that visit. The source deleted the visit's row, the line went with it, and nothing was listed.

**The cause.** The delete checks in its own `WHERE` that no row refers to it. It then waited for the office's transaction, which had locked the visit's key. PostgreSQL does not check again after waiting for a mere lock, and the cascade does see the new line.

**The fix** is in `readTexts`, in `internal/ops/source/rows.go`. An earlier statement locks such a row `FOR UPDATE`. The delete so begins after every transaction that referred to the row has ended, and no other can come to.

**The test** is `TestADeleteChangesNoRowThatIsCommittedWhileItWaits`.

**The cost.** It needs no further query. The role must be able to update some column of the table, as write-back needs anyway.

**Review.** A model that had not written this read the lock, and played the finder's story again on real processes. The line stayed, and the delete was listed. It tried no other story. By reading, the lock needs a grant of `UPDATE` on some column of the table.
