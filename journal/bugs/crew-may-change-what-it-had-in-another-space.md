# A crew could change a job that it had once had in another space

**Who found it.** The model that mended [the guard's judgement of late edits](new-space-misjudges-who-has-held-a-record.md), by reading. Release 0.4 had no such guard.

**How it showed.** A job was taken from the blue crew in the north. Ana then joined the blue crew in the south, and the job moved there. She could add a child to it, although she had never been sent it.

**The cause.** The guard asks whether a tenure ended after she came, by positions. The tenure's were of the north, whose log was longer, and hers were of the south.

**The fix.** For an edit that was sent to the record's present space, no tenure counts that had ended before the record set out for there. That does not apply if the record has been in that space before, or if the edit is from a history that a restore has lost.

**The test** is `TestWhatHerCrewHadInAnotherSpaceIsNotHersOnceItArrives`.

**What it costs.** One more read when a record that has moved is not hers now. If she did hold the job in the north, and her app sends a new child of it straight to the south, that is refused and kept. Sent to the north, it is applied.
