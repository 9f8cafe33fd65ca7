# A delete had a conflict with children that its author had seen

**Who found it.** An independent test of the fix to deletes of records that were apart, by a model. No release has it.

**How it showed.** A job moved in with its parts, and was given to a site. Ana saw them all, and deleted the site offline. The site moved on, and her delete had a conflict with the parts' creates.

**The cause.** [The fix](delete-hides-a-record-that-was-in-another-space.md) knows that a record had arrived by her cursor only if it had been written since it set out. The job had been, and its parts had not.

**The fix.** A write to a record above it that made the same move shows as much.

**The test** is `TestADeleteHasSeenTheRecordsThatCameWithOneBelowIt`.

**Review.** A model read the fix and replayed two of its stories, which gave no conflict. It tried nothing new.
