# A refused move is answered as done when it is repeated

**Found by** an independent test of the core.

**How it showed.** A move with a key got 503, since its new space was quarantined. The job went to a third space and back. The repeat got 200, and the job had never been in the new space.

**Cause.** A request leaves its receipt before the new space decides. Any later return of the job was taken for a return from that space.

**Fix.** The job's own list of the spaces that it has left must have that space, after the receipt.

**Test.** `lab/bugs/moves-and-repeats.test.js`.

**Cost.** None. The list has the last 32 moves, and a repeat that comes after more than those is still answered as done.
