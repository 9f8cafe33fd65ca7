# A backlog that a wrong lens misled read its record's history for each edit

**Found by** the author of [the correction of misled writes](../correcting-a-misled-write.md). No release has had it.

**How it showed.** A backlog of n such writes to one record decoded n² steps.

**Cause.** To find the state on which a write was made, the resolver built the field's last writes from the start of the history, each time.

**Fix.** A decoded record keeps those writes for its last four fields, and reads only the entries that have come since. What it keeps never changes, so a rejected edit leaves no trace in it.

**Test.** `TestAMisledEditDoesNotReadTheEditsBeforeIt`, in `model/resolve`, compares the allocations of an early edit and a late one.

**Cost.** Up to 128 decoded steps for each such field, while its record stays decoded. A base that matches no recent state is still compared with all of those.
