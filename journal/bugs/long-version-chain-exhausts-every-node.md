# A long chain of versions exhausted every node

**Found by** an independent test at the documented limits.

**How it showed.** After 100 versions that each added a value to one enum, no edit anywhere got a verdict, and each leader grew by 100 MB a second.

**Cause.** The leader compiled the whole chain for each of its slots, each writer's version and each shard, with linear searches inside. It also compiled the whole catalog for each era that a history named.

**Fix.** A field's slots share one compiled form, which depends on the writer only if its merge settings do. Shards share a resolver, the merge settings of a past era come from the present catalog, and the fields of past eras are a bounded cache. The same story now peaks at 89 MB. The ways in which a lens over items can fail were also worked out at cubic cost, in both languages, and are now shared in Go and found on demand in the SDK.

**Test.** [long_chain_test.go](../../internal/shard/decide/long_chain_test.go) races both ends of three chains of 500 versions, and counts how often each statement runs.

**Cost.** None that was seen. To compile a chain still takes the square of its length, and no migration is refused for that.
