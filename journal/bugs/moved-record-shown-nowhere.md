# A moved record showed in neither space

**How it showed.** A job moved while an unrelated space was quarantined. The tablet showed no copy, online or after a relaunch.

**Cause.** The old copy went at once, and the new one waited for a barrier over all spaces.

**Fix.** The device notes a digest of the records as they leave, and as they arrive. If the two agree, and it has no other copy
and no queued edit to them, it shows them at once. With such an edit it still needs [the barrier](../one-copy.md), to learn
whether the new copy holds that edit.

**Test.** "a job that has moved … shows in its new space though no barrier can be passed" in `js/client/test/moves.test.ts`, and
`TestARecordThatMovesUnchangedShowsWithoutABarrier` in `client/move_test.go`.

**Cost.** None.

**Review.** An edit that was being saved as its record left was missing from the new copy. See [edit-saved-as-its-record-moves](edit-saved-as-its-record-moves.md). In 320 moves back and forth, followed on breaking connections, no device was seen to show a record twice. A record with a queued edit still showed in neither space: see [moved-record-with-queued-edit](moved-record-with-queued-edit.md).
