# An edit whose refusal came in a download is acknowledged after a restore, and not shown

**How it showed.** As the rest of [an earlier bug](refused-edit-is-hidden-after-a-restore.md), with a scripted server. A download took Ana's refused edit off her screen, and a restore came before its verdict.
The restored cluster applied it. Until the next download she had that verdict, and did not see the edit.

**Cause.** A download does not say which of its edits it has refused. So the old records are taken to hold this one, and to show it again could count an addition twice.

**Fix.** Both clients list an edit that the old records are taken to hold as pending until the download, and only then tell the app of its verdict. The screen stays as it was before the restore until then.

**Test.** "an edit that a download had absorbed is pending after a restore, until it shows" in `js/client/test/restores.test.ts`, and `TestAnEditThatADownloadHadAbsorbedIsPendingAfterARestoreUntilItShows` in `client/restore_test.go`.

**Cost.** The verdict of any edit that the old records hold waits for the download, as does that of a lost edit which is sent again before it.

**Review.** We ended the wait in other ways. The verdict came if the app left the space or lost the right to read it, in both clients. In the SDK it also came after a second restore, and with a download that was past the edit.
But after a download that was short of the edit, the SDK [still held the verdict back](verdict-waits-after-its-download.md) until the feed had brought it, which is now fixed.
