# A save was refused for a locked list that it never touched

**Found by** an independent test of the fixes.

**How it showed.** An old app removed an entry with hidden values, and later added its texts to another field. A rule on the list refused that save, and its retry.

**Cause.** [The fix to cutting and pasting](item-cut-and-pasted-loses-its-photo.md) deleted the entry again.

**Fix.** Both clients do so only if the edit adds to that same list.

**Test.** There is none.

**Cost.** A list's entry that is cut, and pasted in another field by a later save, again loses its hidden values in silence.
