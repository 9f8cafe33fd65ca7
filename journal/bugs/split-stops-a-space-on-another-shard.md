# A split stopped a space on another shard

**Found** by an independent test of the core under faults, by a model. It was new in release 0.4.

**How it showed.** During a split, one tablet sent edits that went to and fro between a space of another shard and one in the half that moved. Nobody could read or edit the first space until the split ended, 22 s later.

**Cause.** A frozen range still said that it was not slow, so the first space was staged. The frozen arbiter could then neither commit nor rule, and only a ruling frees a staged space.

**Fix.** A frozen space counts as slow, so the push goes stretch by stretch.

**Test.** `TestNoSpaceIsStagedForAnArbiterThatASplitHasFrozen` in `internal/shard/routing`.

**What remains.** A freeze that lands in the few milliseconds between that question and the last share still has the effect. To end that, a frozen range would have to take rulings and pass them on to its child, or the freeze would have to wait for the spans under way.

**Review.** An independent test of this fix, by a model, had twelve tablets push across two shards while one was split. The freeze then lands after some push's question, and a space of the other shard waited 10 s and 20 s in two runs. So the fix covers only pushes that begin after the freeze, and the rest is open.
