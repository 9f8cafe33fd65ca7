# Invalid JSON held up a shard for over a second

**How it showed.** In a space with an erased record, an HTTP edit with 250,000 ids made other groups on the shard wait for 1.2 s.

**Cause.** The shard looked up each id among the erased records, once for each collection of each version.

**Fix.** One edit can cause at most 32,768 look-ups, and its sender pays for its objects as for ops. A rejected edit that is too large for that is
searched by a read, before it is proposed again.

**Test.** `TestADraftWithAHostOfIDsIsNotSearchedForErasedRecords` in `internal/shard/space/hostile_test.go`.

**Cost.** Such an edit is proposed twice.

**Review.** The first form of this fix did not keep such an edit, which weakened P16. It [now does](large-rejected-edit-is-not-kept.md), and the reproduction still passes.
