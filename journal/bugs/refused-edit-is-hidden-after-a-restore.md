# An edit that a restore gives a second chance is hidden until the download

**How it showed.** In the promise check's run of restores, with seed 9014. A device's pending create had left its view before the cluster was lost, as one does whose refusal the feed has brought. The restored cluster applied it.
In one read the device had that verdict, and did not show the edit.

**Cause.** A refused edit counts as absorbed. At the news of a restore, `unsee` marks each absorbed edit as `inFormer`, so that it is not shown twice on the old records. But those do not hold a refused one.

**Fix.** Both clients note that the log has refused an edit, and show such an edit on the old records again. A download does not say which of its edits it has refused, so one of those [is pending until the next](absorbed-edit-is-acknowledged-before-it-shows.md).

**Test.** "an edit that a restore gives a second chance is shown once it is acknowledged" in `js/client/test/restores.test.ts`, and `TestAnEditThatTheLogHadRefusedIsShownAgainAfterARestore` in `client/restore_test.go`.

**Cost.** One more field in such an edit.

**Review.** Its tests fail with the fix undone. The case of a download, which the fix had left, was reproduced in both clients and has its own entry.
