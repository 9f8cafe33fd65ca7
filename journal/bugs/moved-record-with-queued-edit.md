# A moved record with an unsent edit showed in neither space

**How it showed.** Ana followed three spaces, and one was quarantined. A job to which she had an unsent edit moved between the other two,
and her tablet showed no copy of it. A link that dropped just after the move had the same effect.

**Cause.** The new copy waited for a barrier over all spaces, to learn whether it held the edit.

**Fix.** A record that arrives just as it left needs no barrier. It shows the edits that the old copy showed, less those that the new
space's log has brought since. Any other record waits only for the spaces that have a copy of it or were sent an edit to it: a Sync lists
those, and gets an early answer. Both clients do this. A record whose new space has not yet been heard from, or that was changed on its way
while its own spaces cannot answer, is still withheld: the device has nothing true to show.

**Test.** "a job that arrives … shows with its unsent edit" and "a job shows with its unsent edit, though the space that it has left can no
longer answer" in `js/client/test/moves.test.ts`, and `TestAMovedRecordShowsWithItsUnsentEdit` in `client/move_test.go`.

**Cost.** Protocol: Sync and Synced have an optional field each. Queued edits and arrivals on a device have one more optional field.

**Review.** The SDK's tests never end without the shortcut for an unchanged record, nor without the early answer. The Go client's never ends
without the shortcut.
