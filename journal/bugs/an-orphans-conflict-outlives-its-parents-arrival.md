# An orphan's conflict stays open once its parent has moved in

**Who found it.** A model, by reading. Another wrote a script for it.

**How it showed.** An old app made a reading whose patient was in another space, and got an orphan's conflict. The patient moved in and the reading showed, but the conflict stayed open.

**The cause.** Only the create of a parent closed such conflicts. An arrival is no op.

**The fix.** The transaction of an arrival also logs an entry that closes the conflict of each orphan which now has its parent, whichever of the two has moved. It passes over an orphan that is itself leaving just then.

**The test** is `TestAnOrphansConflictClosesWhenAMoveGivesItItsParent` in `internal/edge/api`. It moves the parent. No test moves the orphan.

**The cost.** An arrival reads the conflicts of its records' children, but only in tables that an `embed` has made lists. That was not timed.
