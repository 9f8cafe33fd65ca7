# A create that is sent again overwrites a later record with its id, if that has moved

**How it showed.** In the review of [the fix that keeps two lost records apart](resent-create-takes-a-later-namesakes-edits.md). A restore loses two jobs that have had one id. The second is made again, and moves to another space.
The create of the first is then sent again. It followed the second job, and replaced its notes.

**Cause.** The space compared the two creates only while the remade record was here and had never left.

**Fix.** It compares them whenever the create would reach that record, by a route or after its return. The create is rejected as `id_taken`, and kept. One that had really raced with the record still merges with it.
The space remembers only the last record that was remade with an id, so this does not cover one that another has followed.

**Test.** `TestALostCreateDoesNotFollowALaterRecordWithItsID` in `internal/shard/space/identity_test.go`.

**Cost.** None.

**Review.** Four tours of up to three moves were each followed by a restart, a second restore, a delete of the second job, a third job with the id, or a repeat of either create.
In all 28 cases, the first create was rejected as `id_taken`, an edit on top of it was rejected too, and the second job kept its notes.
