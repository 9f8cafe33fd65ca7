# A word that had been cut came back after a restore

**Found by** the law of a record's life, on seeds 9700417 and 9702425.

**How it showed.** Bo and Ana each created a job with one word of notes. She read "valve seal", and replaced it with "mended". After a restore her edits returned before his, and the notes were "mended valve". She had a conflict with herself.

**Cause.** Words that are added in one place stand in the order in which they arrive. A replay in turn mends that, but not for the create that made the record, nor for an author who had read another lost history. The text was "seal valve", so her merge took "valve" for a word that a colleague had moved, and such a word outlives its cut.

**Fix.** If an edit from before a restore has missed no write to the text, nobody can have moved a word behind its author's back. A word of which she has cut every copy then goes, wherever it stands.

**Option not taken.** To replay the create in its turn too would have mended only the first seed.

**Test.** `TestWordsStayCutIfTheyReturnInAnotherOrder` and `TestTracedHistoriesHoldToTheLaws` in `model/resolve`.

**Cost.** One more merge for such an edit, if its first has clashed.
