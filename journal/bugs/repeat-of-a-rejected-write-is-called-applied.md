# A write that repeated a pending one was called applied, although that was rejected

**Found by** a review of the fixes to forms, and again by the random test of saves.

**How it showed.** A second tap on Save got the verdict `applied` at once. The first edit was then rejected, and the value went.

**Cause.** A write that changes nothing on show makes no change, and was applied by definition.

**Fix.** Its verdict waits for the pending edits to its fields. It is the first rejection among those, if the values that it asked for are then no longer on show. In Go that holds for the `Edit` that the call returned, and is not stored.

**Test.** [repeated-save.test.ts](../../js/client/test/repeated-save.test.ts) and the Go client's [hidden_values_test.go](../../client/hidden_values_test.go).

**Cost.** Offline, such a verdict now waits if the record has pending edits.
