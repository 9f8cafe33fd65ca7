# To amend a lens and amend it back opened a settled conflict

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** Ana kept one side of a conflict. An amendment changed that conflict, which so was open again. After a second amendment had put the first lens back, it stayed open, even in a field with no lens. The lead also says that a kept value was undone, which our stories did not show.

**Cause.** A repair rewrites the history, and the first one recorded that her settlement closed nothing. The second took that over.

**Fix.** Each repair decides afresh whether a settlement closes its conflict. We reasoned that a settlement which was made between the two amendments then has no effect, since its conflict is already closed.

**Test.** "To amend a lens and amend it back leaves a settlement as it was" in `spec/vectors/lenses/disputes.yaml`. Its three stories failed without the fix.

**Cost.** None.
