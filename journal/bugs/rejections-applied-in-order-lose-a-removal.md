# Two rejected saves of a list lost a removal when they were applied in order

**Found by** an independent test of the HTTP API.

**How it showed.** A program saved [gas, safe] and then [gas, leaking] to a deleted job. An admin applied both, and the job had all three tags.

**Cause.** The second edit was turned into ops when the tag did not exist, so it had no delete.

**Fix.** If a base has an entry that does not exist, the leader looks for it in the writer's unapplied edits, and adds a delete that is skipped while the entry is missing. To make the ops anew when the edit is applied was rejected by reasoning, since their keys could change.

**Test.** [unapplied_saves_test.go](../../internal/edge/api/unapplied_saves_test.go).

**Cost.** Such a save reads up to 64 kept edits.
