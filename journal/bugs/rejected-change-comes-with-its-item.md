# A rejected change to an item comes along with a later one

**How it showed.** In the promise check's run of clashes on three nodes, with seed 9036, episode 59. A device added a part, changed its quantity, and changed its bin. A rule refused the first two edits.
The part was stored with the refused quantity. That was reported as a conflict, and the device kept both rejected edits.

**Cause.** A change to an item that only a rejected edit had added brings that item along, as [the promises](../../docs/promises.md) now say. It comes as its author saw it, which is the only form that the write has, so it holds every rejected change to it.
P3 and D5, as they were first worded, say that a rejected edit has no effect. The checker has long allowed the item to come, but not a value that another rejected edit gave it.

**Fix.** None yet, and no code has been written for it. Each of the item's other values is from a rejected edit, so the item cannot come without one. The choice is between that and rejecting the third edit too, as the server does for an item of a true list.
That would also reject whatever else the edit writes. The checker has been left as it is, so a run of clashes fails on this now and then.

**Test.** `lab/bugs/rejected-change-comes-with-its-item.test.js` is expected to fail.

**Cost.** None.
