# The check of clashes does not judge where an item is, if its episode has any conflict

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** `make promises-clashes-3 SEED=12103` found no violation, but failed because it missed the planted fault "an item is in the wrong job".

**Cause.** The checker excuses a misplaced item if its episode has a conflict, whichever item that is about. Each of the six episodes that moved an item had one, so nothing was left to judge.

**Fix.** None yet. We read the same record with a copy of the checker that makes no such excuse, and every item was where it had been put. The excuse could be kept to conflicts about the item.

**Test.** None.

**Cost.** None.
