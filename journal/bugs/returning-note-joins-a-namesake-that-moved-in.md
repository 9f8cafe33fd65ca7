# After a restore, a returning note joins another job that has moved in under its job's id

**Found by** the check of a record's life, in 1 of 80 games with two restores.

**How it showed.** Eight ops on one note were lost. A restore had lost the note's job, and a job of another space with the same id then moved in. When that job was erased, the note was erased too.
In the reduced story, the note's create returns after the move, and is applied below the other job. Nobody is told. The same happened when the create returned before the move.

**Cause.** This is reasoned from the code, and not traced. A returning op waits if its parent's id belongs to a record that was created since the restore (`checkSuccessors` in `model/resolve/namesakes.go`). The job that has moved in is older than the backup, so that rule does not apply. Why the jobs' different homes do not stop the op is not known.

**Fix.** None yet, and none was tried. The bug is open.

**Test.** `lab/bugs/namesake-that-moves-in.test.js`, which is expected to fail.

**Cost.** None.
