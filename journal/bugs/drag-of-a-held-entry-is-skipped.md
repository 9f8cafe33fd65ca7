# The drag of an entry whose create is held is skipped

**Found by** the twin stories, on seed 21.

**How it showed.** Offline, Ana added an entry to a list and then dragged it. A broken rule held the addition. Once the rule was mended the entry stood where she had added it, and nobody was told.

**Cause.** A position for a missing entry is skipped. It waited for a create that was held after a restore, but not for one that a rule held.

**Fix.** It waits for any held create.

**Test.** `lab/bugs/moves-and-repeats.test.js`.

**Cost.** The rest of such an edit is held too.
