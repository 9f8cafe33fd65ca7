# Deleting a bill cleared the cost of a job that had none

**Found by** an independent test of migrations.

**How it showed.** `bills` was extracted from one side of a partition. Its delete and its create changed a record on the other side.

**Cause.** The check that a collection shows a record skipped parts.

**Fix.** It does not. A part's create or delete on a deleted record fails at once in the SDK, as it did a step later.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js) and [hidden_values_test.go](../../internal/edge/api/hidden_values_test.go).

**Cost.** None.
