# A late edit is forbidden although its record has come back

**How it showed.** A tag moved to another space and back. Ana, offline all the while, created a record that refers to that tag and to a folder which had never moved, both with `on_delete: cascade`. Her edit was rejected as `forbidden`, although both records were in her own space.

**Cause.** The edit follows the record through both moves, and so returns as a forwarded edit, which may attach nothing to a space's own records.

**Fix.** It may, in the space that its author sent it to, since she may write there.

**Test.** `TestALateEditMayLinkARecordThatHasReturnedToOneThatStayed` in `internal/shard/space/parents_test.go`.

**Cost.** None.
