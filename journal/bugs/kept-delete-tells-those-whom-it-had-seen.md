# A kept delete told colleagues whose work it had seen

**Found by** the resolver's random laws.

**How it showed.** A delete had lost to an undelete, and had then left its record's history. To keep it opened a conflict with everybody who had work in the record.

**Cause.** Nothing was left to say what the delete had seen.

**Fix.** A delete that is the lost side of an open conflict keeps its key, and what it had seen, when it leaves the history.

**Test.** `TestAKeptDeleteTellsNobodyWhomItHadSeenAlthoughItsHistoryIsTrimmed` in `model/resolve/kept_delete_test.go`.

**Cost.** One small entry stays in the ledger for each such delete.
