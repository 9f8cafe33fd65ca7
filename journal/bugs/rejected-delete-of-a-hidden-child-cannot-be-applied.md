# An admin could not apply the rejected delete of a deleted record's child

**Found by** the property that every spelling of a save agrees, once it deleted records.

**How it showed.** A program's delete of a row was rejected, since its parent had just been deleted. Applying it with `restore` gave 422 for the same reason.

**Cause.** Nothing was ever restored for a delete.

**Fix.** If a program's edit only deletes, the parents that hide its live records are restored.

**Test.** [`TestEditsBelowADeletedRecord`](../../internal/edge/api/deleted_saves_test.go).

**Cost.** None.
