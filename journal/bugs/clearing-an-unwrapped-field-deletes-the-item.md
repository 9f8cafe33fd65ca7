# Clearing an unwrapped field deleted its item's other fields

**Found by** an independent test of migrations.

**How it showed.** A field showed `who` of a job's first visit. A user cleared it. The visit went, with its minutes, and she read the second visit's name.

**Cause.** A clearing was always a delete.

**Fix.** It writes null if the entry has values that the version does not show. If the field is required, the delete is a conflict.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js) and [hidden_values_test.go](../../internal/edge/api/hidden_values_test.go).

**Cost.** None.
