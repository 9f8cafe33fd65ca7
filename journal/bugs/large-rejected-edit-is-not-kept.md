# A large rejected edit was not kept once anything had been erased

**How it showed.** In a space with an erased record, an HTTP edit with 20,000 ops was rejected as too large, and the server kept none of it. P16 says that it does.

**Cause.** The fix for [a stall](invalid-edit-stalls-shard.md) dropped each edit that would take Apply too long to search for erased values.

**Fix.** The shard refuses such a run as unsearched. A read takes the erased values out, at the writer's expense, and the rest is proposed again and kept.
If another erasure has been announced in between, it is searched again.

**Test.** `TestARejectedEditOfAnySizeIsKeptInASpaceWithAnErasedRecord` in `internal/edge/api/erase_test.go`, and `internal/shard/space/erase_search_test.go`.

**Cost.** A new refusal, a new read, and an optional part of a batch. Such an edit is proposed twice.

**Review.** With what is left of the draft dropped, the test fails. Nothing else was run against it.
