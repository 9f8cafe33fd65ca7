# A change to one item was a conflict with four writes to other items

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In `make promises-3 SEED=12100`, as P12. A device added an item at version 6, which was rolled back, and then changed it twice at version 2, where the items have no ids. All three edits were pending together, and all were applied.
The last was listed as overwriting four writes of three colleagues, at versions 1, 2 and 7, none of whom had touched that item. Every change stood in the final state.

**Cause.** Not known. Only the second of the two changes had such conflicts.

**Fix.** None yet, and none has been built. We read the run's record, but have not made the case happen again.

**Test.** None.

**Cost.** None.
