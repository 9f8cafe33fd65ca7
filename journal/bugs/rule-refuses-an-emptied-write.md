# A rule refused the later of two moves because of a write that changed nothing

**How it showed.** A rule allowed only those updates of a job that changed its number of parts. Two people moved one part, and the later move was refused. A review of [a like fix](rule-refuses-a-restatement.md) found it.

**Cause.** The server took the part from where the first move had put it. What was left of the write to its first job changed nothing, and the rule judged that.

**Fix.** A write that other ops have wholly replaced is left out of the edit.

**Test.** `TestARuleDoesNotJudgeAWriteThatARelocationHasEmptied` in `internal/shard/space/items_test.go`.

**Cost.** The log no longer shows that such an edit was addressed to the first record. Rules still judge the writes by which the server makes a clash in a record that an item has left. If they refuse one, the edit is rejected and kept.

**Review.** Its test fails without the fix. We made a late move, change and removal of a moved part, under a rule that refused each of the three jobs in turn. Each edit was refused, and changed nothing, exactly if it really wrote that job. Nothing broke.
