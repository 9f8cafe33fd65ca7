# A late edit was rejected for changing the parent that its record had left behind

**How it showed.** A reading belongs to a job and to a site. Ana, offline, gave it another site and a note, while the job moved and took the reading along. Her edit was rejected as `record_missing`, and kept. So was one that gave a site to a reading which she had just created.

**Cause.** [The check against orphans](relinked-to-moved-record.md) rejected any forwarded change of a reference to a record that the new space lacks.

**Fix.** Such an op is applied if it takes the record from no parent in the new space, and leaves it with one there. The result is then what it would have been if the edit had come before the move.

**Test.** `TestALateEditMayChangeTheParentThatStayed` in `internal/shard/space/parents_test.go`.

**Cost.** None.

**Review.** The test fails without the fix. A second reader tried a save that repeats both parents, where the new space has a namesake of the one that stayed. That [was forbidden](late-save-repeats-a-parent.md), and no longer is. To name another record of the new space still is.
