# An edit to a record that a restore has lost is applied to one that comes into the space later

**How it showed.** In random stories, during a review of [the fix for edits that reached a namesake](restore-sends-an-edit-to-a-namesake.md). After the restore, a job from the backup left and came back, or one moved in from another space,
or one was made where the lost job had only moved in. Each took the edit to the lost job, and nobody was told.

**Cause.** Any record that came into the space after the restore was taken for the lost one, made again.

**Fix.** It is not if it was created in the space before the backup, or in another space than the lost one. The edit is then rejected as `record_missing`, and kept.
The second test is not made for entities, items and collections with references, whose records may be made again wherever another record is by then. Nor is either made for a namesake that has left again. [Records now have lasting identities](positions-cannot-tell-namesakes-apart.md), which close those cases and have replaced both tests.

**Test.** "it is lost, and the first comes back", "it is lost, and another moves in" and "its arrival is lost, and another is made" in `internal/shard/space/restored_test.go`.

**Cost.** If somebody makes a lost record again by hand in another space than at first, edits to the lost one are rejected and kept.

**Review.** The three cases fail with the fix undone. In 18 of 400 random stories around one restore, the edit still reached a namesake that the backup had or that was made in another space. In nearly all of those, the namesake had left again, as the fix allows.
In one, it was in the backup, came from the same space as the lost job, and left and returned after the restore. Both stories are now in `restored_test.go`, and pass.
