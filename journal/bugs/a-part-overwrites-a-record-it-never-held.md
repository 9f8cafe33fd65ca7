# A tablet silently overwrites a record that it was never sent

**Found** by an independent test of scopes, by a model.

**Symptom.** Ana created a job under an id that Bo's job had, outside her part, and then changed and deleted it. In another story she filled in the phone number of an entity whose stored record her part lacks. Each replaced a colleague's work with no conflict.

**Cause.** Her cursor had passed that work, so it counted as seen.

**Fix.** An op that may be on a record which its device was not sent is checked against the part at its cursor. If the record was outside, the op has seen nothing of it. See [What a cursor covers](../what-a-cursor-covers.md). Her tablet still does not show the entity's stored values.

**Test.** [`sight_test.go`](../../internal/shard/scope/sight_test.go).

**Cost.** A create, or an op on top of a pending one, by a token with a part reads its record's cells. It reads the history too if the record is older than the cursor.
