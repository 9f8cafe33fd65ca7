# An amendment that was repeated after a restore left the row wrong

**Found by** an independent test that played a utility's working days, by a model.

**How it showed.** The record read 150, the row kept 15, and its line left `problems`.

**The cause.** The line was ended in the round that it had kept from writing. The new test found a second cause: a repeated amendment can have the revision that the source had already seen.

**The fix.** Values leave the line before the comparison is made, and a restore resets that revision.

**The test** is `TestAnAmendmentThatIsRepeatedAfterARestoreCorrectsTheRow`.

**The cost.** After a restore, every space is compared if any lens has ever been amended.
