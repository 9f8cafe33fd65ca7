# A tablet's delete hides colleagues' records with no conflict

**Found** by an independent test of scopes, by a model.

**Symptom.** Ana deleted a site that showed no jobs. Bo's job there was outside her part, and vanished with no conflict. An entity that was in use in that way was deleted too.

**Cause.** As for [a record that she was never sent](a-part-overwrites-a-record-it-never-held.md).

**Fix.** The resolver asks, of each record below a delete or referring to its entity, whether that was in her part at her cursor. See [What a cursor covers](../what-a-cursor-covers.md).

**Test.** [`sight_test.go`](../../internal/shard/scope/sight_test.go).

**Cost.** Such a delete reads the history of each record below it.
