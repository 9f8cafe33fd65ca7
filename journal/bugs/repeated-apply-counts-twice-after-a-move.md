# An admin's repeated apply counts twice after a move

**Found by** an independent test of histories under faults.

**How it showed.** A rejected HTTP edit added 5 to a sum, and its job then moved. Two overlapping requests to apply it gave 10.

**Cause.** An edit that was kept only as text gets ops with no keys of their own, and the seat's receipts were ignored for any edit that is decided again.

**Fix.** For such an edit, a receipt which says that it was applied is its verdict.

**Test.** `lab/bugs/moves-and-repeats.test.js`.

**Cost.** None.
