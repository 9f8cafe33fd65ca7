# To hide a field ends conflicts among those who see it

**Found** by an independent review of [the fix for hidden fields](a-hidden-field-is-overwritten-unseen.md), by a model. Release 0.4 did not have it.

**Symptom.** Bo approved a job and withdrew that. Ana, who had seen neither, approved it, and there was no conflict.

**Cause.** Her write went by its base in place of its cursor, and the base was the present value again.

**Fix.** The base overrides the cursor only if it is not the present value.

**Test.** [`sight_test.go`](../../internal/shard/scope/sight_test.go).

**Cost.** None.
