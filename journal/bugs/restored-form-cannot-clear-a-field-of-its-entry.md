# A restored form could not clear a field of its new entry

**Found by** an independent test of the fixes.

**How it showed.** A form added an entry with its own id, was restored after a relaunch, and cleared a field of it. The field kept its value.

**Cause.** By reading, `unseen` in the SDK takes null for the base of every field.

**Fix.** None yet, and none was tried.

**Test.** None yet.

**Cost.** None.
