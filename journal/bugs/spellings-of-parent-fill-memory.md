# One rejected HTTP edit could make every replica write 600 times its size

**How it showed.** An op gave its `parent` in all 64 mixes of upper and lower case, each with a long id, and named 2,000 files. With its writer's quota of rejected
edits full, that edit of 161 KB put 94 MB into one commit. A request can hold many.

**Cause.** A request is decoded without regard to case, so the shard took every spelling for an id, and stored a mention of each file for each.

**Fix.** Mentions are kept for one spelling of `id` and one of `parent`. An erasure still looks for all of them in the edits that are kept.

**Test.** `TestAnOpThatSpellsItsParentInEveryWayLeavesFewTraces` in `internal/shard/space/hostile_test.go`.

**Cost.** None.

**Review.** The test fails without the fix, with 94 MB. An op with a long `id` and `parent`, and 2,000 files inside an item that spells its own ids in three more ways, wrote 21 times its size. That is no more than the same op with no item.
