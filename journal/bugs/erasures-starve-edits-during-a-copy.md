# Erasures can hold a shard's edits back until its copy ends

**Now stated as a limit.** See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** On three real nodes, when [the pacing of copies](copy-keeps-erased-values.md) was reviewed. With a record erased every 0.6 s, no edit was decided for up to 17 s, at a scale where that stands for four hours (P14). Nothing was lost.

**Cause.** While a copy is paced, edits wait whenever the shard has written more than a quarter of what the pass has sent. Erasures never wait, but what they write counts too, so they can use up the whole allowance.

**Fix.** None yet. We tried a floor in the test of the pacing: edits go on as long as their own bytes are under a sixteenth of what has been sent. That held while a fold wrote up to 8 bytes for each byte of an edit.
At 32, which small edits to many pages can reach, `TestACopyOfAShardWhoseEditsOutpaceItKeepsNoErasedValues` failed: a pass lasted for over an hour. To keep erased values is worse than to delay an edit, so we did not keep the floor.
Nor can the erasures' bytes simply be left out of the count. An erasure has its space folded at once, and one fold writes the pages of both the erasure and the edits before it.

**Test.** None. Once erasures take all that the link can carry again, any edit would lengthen the time for which erased values stay. [The guide states that limit](../../docs/limits.md#erasures-during-a-copy-of-a-shard).

**Cost.** None.
