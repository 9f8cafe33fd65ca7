# A few megabytes of edits took a node to 5 GB

**How it showed.** An address held 7.9 KB. A writer then sent 140 edits that each set its city 4,096 times, claiming to have seen nothing.

**Cause.** Each op of 12 bytes could copy 8 KiB into its conflict, and the fold of a small space held all its conflicts in memory at once.

**Fix.** An op may copy 2 KiB and eight times its own size. Beyond that [its conflict is chained](merge-limit-items.md), and holds only what has changed. A fold whose conflicts pass its memory stores them in several commits, as that of a large space does.

**Test.** `TestManySmallOpsStoreOneLargeValueOnce` in `model/lens/losers_test.go`, and `TestAFoldHoldsOnlySoManyConflicts` in `internal/shard/space/chains_test.go`.

**Cost.** A fold with over 64 MiB of conflicts applies its edits more than once.

**Review.** The first test fails if an op may copy without limit. The second test fails if a fold may hold any number. The original case passes.
