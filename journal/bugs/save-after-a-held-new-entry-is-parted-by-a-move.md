# A save on top of a held new entry was rejected as parted

**Found by** an independent test of the core under faults.

**How it showed.** A save that added an entry was held, and the job moved. The next save removed the entry and wrote a note. It was rejected, so once the rule had been mended the entry showed, and the note did not.

**Cause.** The unborn entry still belonged to the old space, and the job to the new one.

**Fix.** A space that holds a create now also holds each edit that rests on it, before it looks for the other records of that edit. Both are then released in order.

By reading, the save is still parted if the job had already moved when the create was held, and has moved again.

**Test.** [held-creates-and-moves.test.js](../../lab/bugs/held-creates-and-moves.test.js).

**Cost.** None.
