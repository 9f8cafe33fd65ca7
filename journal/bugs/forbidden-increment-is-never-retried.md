# A forbidden increment is never retried

**Found by** an independent test of the clients.

**How it showed.** An increment by 2 was rejected for lack of access. When access returned, an increment by 3 was pending, and the sum became 3.

**Cause.** Both clients took any two writes to one slot for a clash.

**Fix.** Two increments do not clash.

**Test.** `lab/bugs/moves-and-repeats.test.js`.

**Cost.** None.
