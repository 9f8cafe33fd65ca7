# After a restore, a returning note joins another job that has moved in under its job's id

**Found by** the check of a record's life, in 1 of 80 games with two restores.

**How it showed.** Eight ops on one note were lost. A restore had lost the note's job, and a job of another space with the same id then moved in. When that job was erased, the note was erased too.
In the reduced story, the note's create returns after the move, and is applied below the other job. Nobody is told. The same happened when the create returned before the move, and to an entry of a list.

**Cause.** A child holds only its parent's id, which in one space belongs to one record for ever. A restore frees that id. The leader compared homes only if the parent's seat was in another space, and the seat of a lost job is still at home.

**Fix.** Whichever comes first keeps out the other.

- An op from before a restore is rejected if its parent's id belongs to a record with another home, which has arrived since. A retry does not change that, as it does not for an edit to the lost job itself.
- If such an op is applied while its parent is missing, the space keeps the id for that parent. The other job's move is then refused as `id_taken`, as it would have been with no restore.

That left a job that is created anew in the same space, after the note has returned. Release 0.4 [holds the note](../known-bugs/returns.md) until its own job returns.

**Test.** `lab/bugs/namesake-that-moves-in.test.js`, with both clients.

**Cost.** An app may name a job that it has never had, and that is yet to move in. If a restore comes in between, the server takes that job for a lost one, and rejects the note or refuses the move. Neither happens if the device had both the note and the moved job before the restore. No format changes.
