# An edit was rejected for resting on a create that its author no longer saw

**How it showed.** In the review of [an earlier fix](restore-forgets-a-rejected-create.md). Ana's create was rejected as `id_taken`, and the log told her device so before the verdict did. She then saw Bo's record, and changed it.
When the verdict came, the device noted in that edit that it rested on the create. The server rejects such an edit as `record_missing`, and every retry of it too.

**Cause.** The device gave that note to every edit that was queued behind the create.

**Fix.** A queued edit remembers the position at which the log, or a download, took it off the screen. An edit that had seen that position gets no note. The server's own mark follows the same rule. The SDK and the Go client both do so.

**Test.** "an edit does not rest on a rejected create that the log had taken off the screen before its verdict", and the same for a download, in `js/client/test/restores.test.ts`. `TestAnEditDoesNotRestOnARejectedCreateThatIsNoLongerShown` in `client/restore_test.go`.

**Cost.** One more field in a queued edit, until its verdict.

**Review.** In the SDK, the later edit was also made by a form that had missed a write, under `steady()`, and after a download that followed the log's refusal. None got the note. The Go client was only read, and a restore before the verdict is untested.
An older fault was found: [an edit that is made while the verdict is being saved](edit-made-as-its-create-is-rejected.md) lacks the note that it should have.
