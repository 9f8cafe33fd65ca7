# One rejected edit of 1 MB exhausted a node's memory, and again on replay

**How it showed.** With its writer's quota of rejected edits full, an invalid edit with an id of 400 KB and 10,000 files took a node to 5 GB.

**Cause.** The shard stored a mention of each file, and each key held the id, which nothing had checked.

**Fix.** Traces are kept only for ids that a record can have, and count against the subject's daily quota.

**Test.** `TestTheTracesOfARejectedEditAreInProportionToIt` in `internal/shard/space/hostile_test.go`.

**Cost.** None.

**Review.** The test fails if ids are not checked. The search of hostile sequences finds this bug on the old code, and not on the new. Nine other shapes of draft,
with long ids, items, parents and deep nesting, wrote at most 22 times their size. A tenth wrote [600 times](spellings-of-parent-fill-memory.md).
