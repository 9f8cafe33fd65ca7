# A restored form doubled the items in its new entry

**Found by** an independent test of the fixes.

**How it showed.** A form added an entry with its own id, was restored after a relaunch, and saved again. An array in the entry had its items twice. Release 0.2 doubles the whole entry.

**Cause.** By reading, `unseen` in the SDK takes null for the base of every field.

**Fix.** None yet, and none was tried.

**Test.** None yet.

**Cost.** None.
