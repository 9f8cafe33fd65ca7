# A corrected lead removed a colleague's addition

**Found by** an independent test of the fixes. The fixes for gaps in wrapped arrays had caused it.

**How it showed.** An old app cleared the lead, picked Cy, and corrected that to Di. Bo had appended Cy unseen, and that was lost with no conflict.

**Cause.** `refill` skipped a value that equalled the item which had moved up. The two became one item, so her next write replaced his.

**Fix.** That exception is gone, and her item always goes before his. To keep one item and part the two at her next write was rejected by reasoning: once she has synced, nothing says that she takes Cy for her own.

**Test.** "An old app clears the first item" in [wrap.yaml](../../spec/vectors/lenses/wrap.yaml) has two stories that fail without the fix. Only the server merges, so they cover both clients.

**Cost.** If she does not correct it, the crew is [Cy, Cy].
