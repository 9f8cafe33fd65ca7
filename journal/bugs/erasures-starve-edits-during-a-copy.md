# Erasures can hold a shard's edits back until its copy ends

**How it showed.** On three real nodes, when [the pacing of copies](copy-keeps-erased-values.md) was reviewed. With a record erased every 0.6 s, no edit was decided for up to 17 s, at a scale where that stands for four hours (P14). Nothing was lost.

**Cause.** While a copy is paced, edits wait whenever the shard has written more than a quarter of what the pass has sent. Erasures never wait, but what they write counts too, so they can use up the whole allowance.

**Fix.** A new erasure of a record now waits while its shard holds edits back, and lets them go first. Its hour has not begun, so nothing is lost by that, and such erasures can no longer outpace the copy either. **Those that have begun elsewhere still cannot wait:** a field's, and that of a record which has left this shard. If they alone take all that the link can carry, any edit would lengthen the time for which erased values stay.

We had first tried a floor in the test of the pacing: edits go on as long as their own bytes are under a sixteenth of what has been sent. That held while a fold wrote up to 8 bytes for each byte of an edit.
At 32, which small edits to many pages can reach, `TestACopyOfAShardWhoseEditsOutpaceItKeepsNoErasedValues` failed: a pass lasted for over an hour. To keep erased values is worse than to delay an edit, so we did not keep the floor.
Nor can the erasures' bytes simply be left out of the count. An erasure has its space folded at once, and one fold writes the pages of both the erasure and the edits before it.

**Test.** [paced_test.go](../../internal/services/erasure/paced_test.go). The run on real nodes was not repeated. Since release 0.4 [a new erasure of any kind heeds every shard](../confirming-an-erasure.md#erasures-during-a-copy). What is left is those under way, and [the guide states it](../../docs/reference/limits.md#erasures-during-a-copy-of-a-shard).

**Cost.** While a copy is paced, an erasure takes longer, and may get 503.
