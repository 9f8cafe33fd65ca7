# A program's correction of a rejected figure had no conflict if its record had moved

**Found by** an independent check of recorded histories.

**How it showed.** One request changed a sum from 10 to 500, which was refused, and from 500 to 12. The job had moved to another space. The sum read -478, with no conflict.

**Cause.** Only the transaction that had rejected the first edit knew of that. An edit that follows its record is decided in a transaction of its own.

**Fix.** The node that carries a request marks its remaining edits once any is rejected (`noteRejection` in `internal/shard/routing/submit.go`). By our reasoning, that also covers a request that is cut in two for any other cause.

**Test.** `lab/bugs/sums-and-formulas.test.js`.

**Cost.** None was measured.
