# A split stopped a space on another shard

**Found** by an independent test of the core under faults, by a model. It was new in release 0.4.

**How it showed.** During a split, one tablet sent edits that went to and fro between a space of another shard and one in the half that moved. Nobody could read or edit the first space until the split ended, 22 s later.

**Cause.** A frozen range still said that it was not slow, so the first space was staged. The frozen arbiter could then neither commit nor rule, and only a ruling frees a staged space.

**Fix.** A frozen space counts as slow, so the push goes stretch by stretch.

**Test.** `TestNoSpaceIsStagedForAnArbiterThatASplitHasFrozen` in `internal/shard/routing`.

**Review.** An independent test of this fix, by a model, had twelve tablets push across two shards while one was split. The freeze then lands after some push's question, and a space of the other shard waited 10 s and 20 s in two runs. So the fix covers only pushes that begin after the freeze.

**Second fix.** A frozen arbiter [now rules without writing](../a-stage-always-ends.md). In that tester's story, the slowest edit during a split of 27 s took 633 ms, with zones 60 ms apart. The tests are `TestAStageEndsWhateverStopsItsShardsMeanwhile` and `TestAnArbiterThatASplitHasClosedGivesNoRuling`.
