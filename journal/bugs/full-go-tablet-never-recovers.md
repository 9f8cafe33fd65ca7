# A Go tablet that had filled its disk never recovered

**Found by** an independent test of the Go client and the Kotlin library, by a model.

**How it showed.** A tablet filled 20 MB with photos and notes, and sent them all. From then on it took no edit, received nothing and could delete nothing.

**Cause.** bbolt needs free pages even to delete. Syncing used up the whole reserve, and the history was then dropped in one large commit, together with the
event that had not fitted.

**Fix.** An eighth of the reserve is kept for deleting alone. After a commit has failed and memory has gone back to the storage, `Client.shed` deletes the
history and then the cached files, in commits of at most 16 edits that do nothing else. It comes after the rewind because an edit that only the failed event had
absorbed must stay on show. We did not take the proposal to drop an applied edit in place of storing its verdict, for the same reason.

**Test.** `TestADeviceThatHasFilledItsDiskWorksOnOnceItHasSynced` in `client/full_linux_test.go`.

**Cost.** Syncing may use 896 KiB of the reserve, in place of 1 MiB. The format is unchanged.

**Review.** An independent test, by a model, played this story again, and 40 seconds of random work on a disk that filled now and then, with 5 kills. All 120 comparisons with the server agreed.
