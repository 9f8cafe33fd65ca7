# A move from a version that was rolled back empties a list

**Found by** an independent test of rollbacks.

**How it showed.** Version 2 embedded readings in their job, and was rolled back. Ana, still on it, moved a job, whose list was then empty. The readings had stayed in the old space.

**Cause.** A withdrawn version's links bind nothing, on purpose, but its users could still ask for the move.

**Fix.** The move is refused, with the reason, if its version shows a live child that would stay behind. To take such children along would let a wrong migration move records after its rollback.

**Test.** `lab/bugs/children-across-versions.test.js`.

**Cost.** Such a record must be moved from a supported version.
