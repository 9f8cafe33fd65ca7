# A corrected lead removed a colleague's addition

**Found by** an independent test of the fixes. The fixes for gaps in wrapped arrays had caused it.

**How it showed.** An old app cleared the lead, picked Cy, and corrected that to Di. Bo had appended Cy unseen, and that was lost with no conflict.

**Cause.** By reading, `refill` skips an equal value, so her next write replaces his item.

**Fix.** None yet, and none was tried.

**Test.** None yet.

**Cost.** None.
