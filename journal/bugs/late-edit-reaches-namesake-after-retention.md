# An edit that came after 90 days changed a different job

**How it showed.** A job left a space, and another got its id. Once the retention had passed, an edit to the first was applied to the second, and acknowledged.

**Cause.** The space had forgotten the move, and went by the id.

**Fix.** It now [knows for ever](erasing-a-namesake-that-moved-in.md) which record had the id when. An edit that would reach another is rejected as `record_missing`, and kept. One whose record has come back is applied. So is one from a writer who creates the id, and so had not seen the earlier record.

**Test.** `TestAnEditFromBeforeAForgottenMoveNeverReachesANamesake` in `internal/shard/space/erase_test.go`. The model in `once_test.go` no longer drops such edits.

**Cost.** An edit from before a space's last departure reads one more row for each record that it names.

**Review.** With such an edit let through, the test fails. Nothing else was run against it.
