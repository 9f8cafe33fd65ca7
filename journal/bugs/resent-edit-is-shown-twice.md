# A lost edit that was sent again before the download was shown twice

**How it showed.** In the promise check's run of restores, with seed 8301 on five nodes. For four seconds a device showed a sum of 28 for 23. Nothing wrong was stored.

**Cause.** A device can learn that an edit is lost from the gap that a pending edit meets, while it still shows the old records. Those hold the edit, and `resend()` laid it over them.
[The fix for queued edits](restore-shows-an-edit-twice.md) had missed this way back into the queue.

**Fix.** An edit that is set aside while the old records are on show gets the same flag, and keeps it through `resend()`, a rejection and a retry. The Go client sends no lost edit again.

**Test.** "a lost edit that is sent again before the download is not shown twice, and adds no item twice" in `js/client/test/restores.test.ts`.

**Cost.** A rejected edit may have that flag too.

**Review.** Its test fails without the flag. With a sum, we tried a second restore after the download, both before and after `resend()`, an edit on top of the resent one, and a rejection and retry followed by a second restore. The sum showed rightly each time.
