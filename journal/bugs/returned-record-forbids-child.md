# A late edit is forbidden although its record has come back

**How it showed.** A tag moved to another space and back. Ana, offline all the while, created a record that refers to that tag and to a folder which had never moved, both with `on_delete: cascade`. Her edit was rejected as `forbidden`, although both records were in her own space.

**Cause.** The edit follows the record through both moves, and so returns as a forwarded edit, which may attach nothing to a space's own records.

**Fix.** It may, in the space that its author sent it to, since she may write there.

**Test.** `TestALateEditMayLinkARecordThatHasReturnedToOneThatStayed` in `internal/shard/space/parents_test.go`.

**Cost.** None.

**Review.** A second reader ran 60 random histories of records with two parents, in which two offline devices created, changed, deleted and restored while the parents moved among three spaces. No applied edit was missing, no move revived or doubled a record, and the devices agreed with the server. Nine of 438 edits were still rejected as `forbidden`, and kept, since they named a parent that had not come to the new space with their record. The guide to moves now says that such a parent counts as the new space's own.

That is [an open bug](parents-by-different-ways.md).
